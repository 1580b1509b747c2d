# An add for a region that is home to no shard is refused, with no fault

**Status: open.** While the region has no shard, the only other answer is a wrong one.

**How it shows.** In [the check of the promises](../../testing/promises/PROMISES.md), profile `slow`, seed 217129, two runs of `liana reconfigure home` happened to move every shard out of one region.
From then on, 24 adds for that region got `UNAVAILABLE` in a healthy cluster, against G31. `promises/add_to_region_without_shards_is_refused.py` shows it alone.

**Cause.** It is the cost of [an earlier fix](home-without-shards.md). No id is homed in such a region, so the add must be refused or break G10. That is the argument of [a drain](drained-home-is-refused.md), but here no shard will return, so an add through that region without `HOME` is refused too.
The error names both remedies: another `HOME`, or moving a shard back.

**Rejected.** The add could move a shard back, but that undoes an operator's order. `liana reconfigure home` could refuse to take a region's last shard, but the runbook allows that, scripts rely on it, and an operator may want every write ordered elsewhere. So it only warns. A region that is being added would still have none for a while.
