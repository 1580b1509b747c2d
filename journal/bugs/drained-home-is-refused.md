# `HOME` with a drained region is refused, with no fault

**Status: fixed** with `survive = "region"`, where [a drain no longer moves homes](../drains-keep-homes.md). The argument below still holds for the other settings, where the refusal is right.

**How it showed.** In [the check of the promises](../../testing/promises/PROMISES.md), every run of the episode `drain` had adds that got `UNAVAILABLE`. Each named the drained region with `HOME`. So did adds that named a region which was still being added.
`add_for_drained_region_is_refused_or_homed_elsewhere.py` shows it, and that an add through the drained region, without `HOME`, is homed in another until the drain ends.

**Cause.** It is the cost of [an earlier fix](home-without-shards.md), which refuses a `HOME` unless some shard is at home there at that moment.

**Why no answer is right.** Three statements meet here:

1. An id's home is its shard's, and is the region that orders its writes (docs/reference/protocol.md).
2. A drain moves all of a region's homes elsewhere (docs/operate/runbook.md).
3. An add is not refused in a healthy cluster (G31), and its id is homed in the region that it asks for (G10).

By 1 and 2, no id at all is homed in a drained region. So an add is either refused or homed elsewhere for now, and 3 cannot hold at that moment. There are two ways round, and each breaks something else.
To keep one shard behind for new ids undoes the drain, whose purpose is that the region can be switched off. To have `LOCATE` name the drained region changes nothing but the answer, and makes it false:
with `survive = "node"`, the id's writes would be refused while the stand-in is away, and accepted while its supposed home is, against promise 6.

**Failed attempt.** `HOME` was given the rule of [an add without it](add-through-region-without-shards.md): the id went to a shard that will return to the region. That [turned the refusal into a wrong answer](drained-home-was-acknowledged.md), and was undone.

**Review.** The argument holds. It rests on what a drain means, and not on what a node can know, so no further message could help.
An add without `HOME` is still acknowledged, although the contract's default is the follower's region. To refuse it [was tried](add-through-region-without-shards.md), and stops every new post of a region that is promised to go on serving.

**Review** of the refusal. The session and the placement of a retry use one rule, `WantedHome::lacks_shard`. `a_drained_region_is_refused_as_a_home_but_a_retry_gets_its_first_id` fails if it ignores `HOME`. Blocks were only read. Nothing was found.
