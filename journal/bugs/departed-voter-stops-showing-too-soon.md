# A departed voter stopped showing its copy before anyone could judge it

Fixed.

- **Symptom.** A former voter's disk with lost writes was put back, and forked. It then reached only a former holder, which had an empty disk and an outdated config. After the heal, the present holder served on, and reported no loss.
- **Cause.** It [showed its copy for 10 s](departed-voter-shows-fork-for-ever.md) from when the holders of its config were connected. That time ran although none of them could judge, or there was no fork yet, and did not begin again for other holders.
- **Fix.** [Each forked copy has its own 10 s](../../core/store/src/replica/recovery/forks.rs), which run only while a current holder answers the departed replica's status. Such a holder has the history and the config, and its verdict reaches every later holder.
  The end of the last term before the fork is judged without a clock, so it is shown for as long as the copy is kept.
- **Test.** `a_departed_voter_shows_a_loss_before_its_fork_again_when_the_shard_has_other_holders`, which failed without the fix.
- **Cost.** One small message to each holder on each heartbeat, beside the status that such a replica sends anyway, until an operator discards the copy.

**Review.** No bug was found. In a new story, the holders go back three times to disks from before their verdict, and the departed voter shows the loss each time. The messages that never end are bounded by the quarantined copies.
