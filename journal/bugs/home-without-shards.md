# `HOME` for a region without shards was homed in another

**How it showed.** After `liana reconfigure home` had moved every shard out of region c, `OBJ.ADD ... HOME c` gave an id that was homed in a (`add_to_region_without_shards_is_homed_elsewhere.py`).

**Cause.** With no shard to choose from, the follower fell back on the region's key shards, wherever they were.

**Fix.** The follower refuses the write, or its block. It says `UNAVAILABLE` and not `ERR`, because every region is in that state while it is being added. A write with `ONCE` may be the retry of one that was made before the move,
and must then get its first id. So it sends its key shard a [placement](keyed-add-homed-elsewhere.md) that proposes no shard. That finds an earlier attempt, or else is refused and does not use up the key.

**Test.** The process test `a_region_without_shards_is_refused_as_a_home_but_a_retry_gets_its_first_id`, which fails without the fix.

**Cost.** Those writes are refused. Format 10 gives an empty placement a meaning. In an older format, a write with `ONCE` is still homed elsewhere.

**Review.** By reading only: the empty placement was followed through a first attempt, a retry that was made, placed or delegated, and a refusal. Nothing was found. Keyed blocks that are pipelined during a failover were not run.

**Found later.**

- [`HOME` with a drained region is refused, with no fault](drained-home-is-refused.md)
- [An add through a region without shards was homed in another](add-through-region-without-shards.md)
- [An add for a region that is home to no shard is refused, with no fault](region-without-shards-refuses-adds.md)
