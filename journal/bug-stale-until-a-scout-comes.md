# In a large cluster, shards stayed stale until a scout came, if none had a primary

**How it showed.** A region of a cluster of 51 nodes missed some writes. After the heal, one other region was slow to start, so no shard had a primary. The follower served stale data for 14 s.

**The cause.** [The bounded search](bug-collapse-at-scale.md) widens, and holds the reads of the shards that wait, only when it finds a *current* replica. Without one, each shard served its old copy until its turn came.

**The fix.** [A shard that waits for a turn](../core/follower/src/source/search.rs) holds its reads if it has had no news since its region was cut off, or has heard of a position that it has not reached. It does so only while some other region answers. No more leaders are asked.

**The tests.** The story `a_follower_serves_nothing_stale_when_none_of_its_many_shards_has_a_primary_after_a_heal`, and `large_cluster_is_stale_until_scouts_come.py`. Both failed without the fix.

**The cost.** After a partition, a shard with no primary is refused with `OVERLOADED` until its turn, even if it missed nothing.

## After a short partition

**How it showed.** A review suspected it, and a story confirmed it. A region missed writes in a partition of about a second, after which no shard had a primary. The follower served the old values until each shard's turn came.

**The cause.** A waiting shard doubted its copy only if the follower had concluded that its region was cut off, which takes about four seconds. And any one remote replica ended the doubt, even one that was behind too.

**The fix.** A waiting shard now doubts its copy whenever it has no current replica, until each of its replicas has answered or has had a whole turn. That alone would refuse a lost region's shards for minutes.
But replicas without a primary already tell each other their positions, so [the local replica reports the furthest](../core/store/src/replica/replication/peer_positions.rs) with each heartbeat, and a follower that has reached it need not doubt.
The local replica also [catches up](bug-two-cut-regions-refuse.md) with that position. The follower makes no further connection.

**The tests.** The story `a_follower_serves_nothing_stale_when_no_shard_has_a_primary_after_a_short_partition` failed without the fix. `a_follower_that_missed_nothing_holds_no_reads_while_its_many_shards_have_no_primary` fails without the reports.

**The cost.** One more small message for each shard without a primary, within the region, four times a second. It is a `LastReported`.
If the local leader is down or cut off, or format 10 has not been finalised, a shard without a primary is refused until its turns have come.

**Review.** The report was sent in the older formats too, and [now waits for format 10](bug-two-cut-regions-refuse.md). The rule for holding reads was only read.
