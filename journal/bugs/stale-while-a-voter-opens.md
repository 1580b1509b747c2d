# A follower stayed stale while a voter was opening its store

**How it showed.** A region missed some writes. When the network healed, one voter was slow to start, so no replica was current. The region's follower served the old values for up to 19 s, although another region's replica had the new ones and could be reached.

**The cause.** Without a current replica, [the rule](../../core/source/src/rule/mod.rs) took the furthest one only if *every* replica answered.

**The fix.** After three seconds without a current stream, silent replicas are left out of that test. It is a second later than the move when all answer, because a silent replica usually means an ordinary failover, which has ended by then.

**The tests.** The story `a_follower_moves_to_a_newer_replica_although_another_is_silent`, and `followers_stay_stale_while_a_voter_opens.py`. A unit test of the rule demanded the old behaviour, and now demands the move.

**The cost.** In an election that lasts over three seconds, a follower may move to another region and back, and its reads wait for a round trip.

**Review.** A reviewer ran `stale_long_after_a_heal.py` with disks of 50 and 400 ms, and the last stale answer came after 3.1 s. The changed unit test demands what promise 4 does. A large cluster [was still stale](stale-until-a-scout-comes.md), which is fixed.
