# A fork that had been judged stopped the shard when a replica reconnected after the clocks had gone back

Fixed while the witness keeps running.

- **Symptom.** The present voters had rightly gone on after a fork. Later all clocks went back by 10 s, a replica restarted, and the shard was reported lost.
- **Cause.** A [departed voter](departed-voter-shows-fork-for-ever.md) showed its fork again whenever a holder reconnected, and so did a follower that had left the fork. The replica dated it by its present clock, and found it in the future.
- **Fix.** Neither shows that position again once [a current replica has been shown it for 10 s](departed-voter-stops-showing-too-soon.md). A loss that this replica finds is saved, and spreads to the others.
- **Tests.** `a_departed_voters_fork_is_no_loss_when_a_holder_reconnects_after_the_clocks_went_back` and `a_fork_that_a_follower_has_left_is_no_loss_when_a_replica_restarts_after_the_clocks_went_back`, which both failed without the fix.
- **Cost.** For those 10 s, the follower sends the position with each heartbeat. If the voters then go back to disks from before their verdict, only a restart of the departed voter shows it again.

**Left.** A leader that restarts judges or shows its quarantined copies afresh. If the clocks are then earlier than the fork's writes, the shard refuses, as [for any fork whose versions are ahead of the clocks](former-voters-elect.md#the-third-fix). That is known only from reading, and is [an open suspicion](../open-suspicions.md).

**Review.** No bug was found. In a new story, the voter goes back three times to a disk from before its verdict, and a follower shows the loss each time. By reading, the follower's 10 s also run while it is disconnected, but it shows the position once more before it forgets it.
