# In a large cluster, shards stayed stale until a scout came, if none had a primary

**How it showed.** A region of a cluster of 51 nodes missed some writes. After the heal, one other region was slow to start, so no shard had a primary. The follower served stale data for 14 s.

**The cause.** [The bounded search](collapse-at-scale.md) widens, and holds the reads of the shards that wait, only when it finds a *current* replica. Without one, each shard served its old copy until its turn came.

**The fix.** [A shard that waits for a turn](../../core/source/src/search.rs) holds its reads if it has had no news since its region was cut off, or has heard of a position that it has not reached. It does so only while some other region answers. No more leaders are asked.

**The tests.** The story `a_follower_serves_nothing_stale_when_none_of_its_many_shards_has_a_primary_after_a_heal`, and `large_cluster_is_stale_until_scouts_come.py`. Both failed without the fix.

**The cost.** After a partition, a shard with no primary is refused with `OVERLOADED` until its turn, even if it missed nothing.

**Found later.**

- [A follower of a large cluster served old values after a short partition](stale-after-short-partition.md)
