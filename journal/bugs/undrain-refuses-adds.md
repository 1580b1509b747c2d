# A region refused adds as its drain ended

**Status: fixed.**

**How it showed.** In one of two runs of `drain_misplaces_new_objects.py`, 12 plain adds through c got `UNAVAILABLE` during `undrain c`, with no fault.

**Cause.** [A region without shards refuses adds](add-through-region-without-shards.md) unless it is drained. `undrain` clears that mark at once, but the shards return a few at a time, and the first to move may be other regions' voters.

**Fix.** The mark no longer matters. A region takes adds without `HOME` if some shard is at home there, or will be.

**Test.** `a_region_takes_new_ids_while_a_shard_will_return_to_it_whether_or_not_it_is_drained` fails with the old rule. The simulator no longer allows this refusal.

**Cost.** Each add through a region that is home to no shard looks through the list of shards.

**Review.** The fix was read and its script was run, and nothing was found. No new fault was staged. The simulator's `lacks_home` now forbids the refusal as a drain ends.
It newly allows one only in a drained region to which no shard will return, where the add used to be homed elsewhere for good.
