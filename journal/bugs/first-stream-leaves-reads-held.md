# A follower that has just started holds its reads again when its first stream opens

**Status: open.** The test is `replay::a_follower_that_has_just_started_does_not_hold_reads_after_its_first_stream_has_caught_up`.

**How it shows.** In seed 174002916, in format 10, two of four regions were cut off together just after a follower had started. Its followers took turns among the remote leaders, and one shard had no current replica on their side.
A `READ` that arrived with the cut got `OVERLOADED the leader of shard 1 is too busy` after 4.6 s, although no leader had been asked for those items. That breaks promise 7. The script replays that seed.

**Cause.** The follower waits 2.4 s for a current replica before it opens its first stream from one that is not. Until that opens, it is behind every position that it has heard of.
If a remote leader is waiting for a scout's turn in that moment, [being behind](../../core/follower/src/source/search.rs) counts as having seen a newer replica, as [an earlier fix](stale-until-a-scout-comes.md) intends.
That holds reads for another 2.4 s, and the stream does not end the hold by reaching that position. In the seed, the hold ended at the read's deadline, and a read that expires just after a hold is taken for shed.

**Attempts.** None.

**Left to try.** A hold that is owed only to a position could end when the follower reaches it, as the hold for a replica's own heartbeat does.
