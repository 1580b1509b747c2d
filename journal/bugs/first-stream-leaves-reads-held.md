# A follower that has just started held its reads again when its first stream opened

**Status: fixed.** The planted defect is *first-stream-leaves-reads-held*, and the test is `large_clusters::a_follower_that_has_just_started_does_not_hold_reads_after_its_first_stream_has_caught_up`.

**How it shows.** In seed 174002916, in format 10, two of four regions were cut off together just after a follower had started. Its followers took turns among the remote leaders, and one shard had no current replica on their side.
A `READ` that arrived with the cut got `OVERLOADED the leader of shard 1 is too busy` after 4.6 s, although no leader had been asked for those items. That breaks promise 7.
Seed 410019923, at 29eaef6f and at ed53cd5e, showed the same on a follower that opens its streams on demand, and so needed no restart.

**Cause.** The follower waits 2.4 s for a current replica before it opens its first stream from one that is not. Until that opens, it is behind every position that it has heard of.
If a remote leader is waiting for a scout's turn in that moment, [being behind](../../core/source/src/search.rs) counts as having seen a newer replica, as [an earlier fix](stale-until-a-scout-comes.md) intends.
That held reads for another 2.4 s, and the stream did not end the hold by reaching that position. In the first seed, the hold ended at the read's deadline, and a read that expires just after a hold is taken for shed.

**Fix.** That reason for a hold is recorded apart from the others, and is dropped if the first stream opens at the furthest position that the follower has heard of. The follower then acts like one that has had the stream all along.
In the story, reads that come 3 s after the start waited 1.7 s, and now take under 0.1 s. The second seed passes, and fails with the planted defect. The first one's run had already shifted.

**Not done.** Any stream could end that hold by catching up. That would change every failover of a large cluster, and no seed has needed it.
