# A disk with lost writes hid them by forking

- **Symptom.** A sole voter went back to an old disk, and the cluster grew. The disk with the lost writes was then put back while its leader was cut off. After the heal the shard served on. No clock was wrong.
- **Cause.** The voter had elected itself, so its last position was dated after the move, and [was a fork](former-voters-elect.md#the-second-fix). Nobody looked at the terms before it.
- **Fix.** Once the leader has rebuilt its replica, it also judges the last term of the copy that ended before the change, as it would any node's report.
- **Test.** `a_former_voters_disk_that_is_put_back_shows_a_loss_before_the_move_even_if_it_forks_first`.
- **Cost.** A start reads the failover log of each quarantined copy. A fork stops the present voters if it has committed an entry that was in flight when its disks were copied, and that the present history has dropped.

**Review.** An independent reviewer moved the shard off that leader, which [hid the loss again](departed-voter-hides-loss.md). A fork without a loss stops nothing there, also after a restart.
