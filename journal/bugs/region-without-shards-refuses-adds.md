# An add for a region that is home to no shard is refused, with no fault

**Status: fixed.** A region now loses its last shard only if the operator accepts these refusals.

**How it shows.** In [the check of the promises](../../testing/promises/PROMISES.md), profile `slow`, seed 217129, two runs of `liana reconfigure home` happened to move every shard out of one region.
From then on, 24 adds for that region got `UNAVAILABLE` in a healthy cluster, against G31. `promises/add_to_region_without_shards_is_refused.py` shows it alone.

**Cause.** It is the cost of [an earlier fix](home-without-shards.md). No id is homed in such a region, so the add must be refused or break G10. That is the argument of [a drain](drained-home-is-refused.md), but here no shard will return, so an add through that region without `HOME` is refused too.
The error names both remedies: another `HOME`, or moving a shard back.

**Fix.** While the region has no shard, the only other answer is a wrong one. So `liana reconfigure` refuses any change that would take a region's last shard, where it used to warn. It checks the very config that it replaces, so two commands cannot do so together.
`drain` still has every write ordered elsewhere. `--allow-empty-region` makes the change anyway.

**Test.** `a_region_keeps_its_last_shard_and_so_goes_on_taking_new_objects`. The script now accepts the refusal of the move, and still demands the add.

**Cost.** A script that moves all of a region's homes needs the flag. A region that has no shard already still refuses, until one is moved back.

**Rejected.** The add could move a shard back, but that undoes an operator's order.
