# A follower of a large cluster served old values after a short partition

It was found after [an earlier fix](stale-until-a-scout-comes.md).

**How it showed.** A review suspected it, and a story confirmed it. A region missed writes in a partition of about a second, after which no shard had a primary. The follower served the old values until each shard's turn came.

**The cause.** A waiting shard doubted its copy only if the follower had concluded that its region was cut off, which takes about four seconds. And any one remote replica ended the doubt, even one that was behind too.

**The fix.** A waiting shard now doubts its copy whenever it has no current replica, until each of its replicas has answered or has had a whole turn. That alone would refuse a lost region's shards for minutes.
But replicas without a primary already tell each other their positions, so [the local replica reports the furthest](../../core/consensus/src/replication/peer_positions.rs) with each heartbeat, and a follower that has reached it need not doubt.
The local replica also [catches up](two-cut-regions-refuse.md) with that position. The follower makes no further connection.

**The tests.** The story `a_follower_serves_nothing_stale_when_no_shard_has_a_primary_after_a_short_partition` failed without the fix. `a_follower_that_missed_nothing_holds_no_reads_while_its_many_shards_have_no_primary` fails without the reports.

**The cost.** One more small message for each shard without a primary, within the region, four times a second. It is a `LastReported`.
If the local leader is down or cut off, or format 10 has not been finalised, a shard without a primary is refused until its turns have come.

**Review.** The report was sent in the older formats too, and [now waits for format 10](two-cut-regions-refuse.md). The rule for holding reads was only read.

**Review.** A second reviewer cut a region of a cluster of 24 leaders off in one direction for 3 s, killed the other two, and started one of them on very slow disks. With and without a restart of two local leaders, no answer was stale from 3.1 s after the heal on.
