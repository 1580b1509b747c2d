# A former voter that no longer held the shard hid a loss

- **Symptom.** A disk with lost writes was put back, and [forked](fork-hides-earlier-loss.md). The shard had left that leader meanwhile, and it served on after the heal. No clock was wrong.
- **Cause.** Only a rebuilt replica judged the quarantined copy, and that leader rebuilds none.
- **Fix.** Such a leader [shows the holders](../../core/store/src/replica/recovery/forks.rs) the copy's position, and the end of its last term before the fork.
- **Test.** `a_former_voter_that_no_longer_holds_the_shard_shows_a_loss_before_its_fork_and_no_other`, which failed without the fix.
- **Cost.** Two small messages to each holder on each heartbeat, and one [once the copy has been judged](judged-fork-is-shown-again.md). In format 10, a leader may now send `FurthestSeen` to a leader.

**Review.** An independent reviewer found that [a later step of the clocks made the fork a loss](departed-voter-shows-fork-for-ever.md), which is fixed.
