# `HOME` with a drained region is refused, with no fault

**Status: open.**

**How it showed.** In [the check of the promises](../testing/promises/PROMISES.md), every run of the episode `drain` had adds that got `UNAVAILABLE`. Each named the drained region with `HOME`. `add_to_drained_region_is_refused.py` shows it.

**Cause.** It is the cost of [an earlier fix](bug-home-without-shards.md). No shard has its home in a drained region, so no id can be homed there, and yet a healthy cluster must refuse no write.

**Tried.** Before that fix the id was homed in another region, which broke the promise of `HOME` silently. A refusal is the lesser harm.

**Still to try.** An add without `HOME` goes to the drained region's key shards, which [return with it](bug-add-through-region-without-shards.md). One that names the region could do the same, if a home that comes later counts as kept.
