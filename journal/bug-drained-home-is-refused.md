# `HOME` with a drained region was refused, with no fault

**Status: the refusal is fixed.** The new id is homed in that region only once the drain ends, which cannot be helped.

**How it showed.** In [the check of the promises](../testing/promises/PROMISES.md), every run of the episode `drain` had adds that got `UNAVAILABLE`. Each named the drained region with `HOME`. So did adds that named a region which was still being added.

**Cause.** It was the cost of [an earlier fix](bug-home-without-shards.md), which refused a `HOME` unless some shard was at home there at that moment.

**Fix.** `HOME` now has the rule of [an add without it](bug-add-through-region-without-shards.md). The id goes to a shard that belongs to the region, and is away only for the drain. It is refused only if no shard will return.
So the object has the same home, at every moment, as one that was added with the same `HOME` just before the drain.

**Test.** The process test `a_drained_region_takes_new_objects_which_are_homed_there_once_it_is_undrained` now also names the region, with and without `ONCE`, and fails without the fix.

**Cost.** None in speed or format. A client that names a drained region is no longer told of the drain by an error. `LOCATE` tells it.

**What cannot be kept.** `add_to_drained_region_is_refused.py` also asks that `LOCATE` name the drained region as the new id's home during the drain, and so still says `DEFECT`. Three statements meet here:

1. An id's home is its shard's, and is the region that orders its writes (docs/protocol.md).
2. A drain moves all of a region's homes elsewhere (docs/runbook.md).
3. An add is not refused in a healthy cluster (G31), and its id is homed in the region that it asks for (G10).

By 1 and 2, no id at all is homed in a drained region. So an add is either refused or homed elsewhere for now, and 3 cannot hold at that moment. There are two ways round, and each breaks something else.
To keep one shard behind for new ids undoes the drain, whose purpose is that the region can be switched off. To have `LOCATE` name the drained region changes nothing but the answer, and makes it false:
with `survive = "node"`, the id's writes would be refused while the stand-in is away, and accepted while its supposed home is, against promise 6.
