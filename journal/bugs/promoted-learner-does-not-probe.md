# A move ended a shard's probes

- **Symptom.** A sole voter restarted while another shard was away, and its shard moved to a learner. Nobody [probed](outbox-numbers-used-again.md) that other shard when it returned.
- **Cause.** A replica probes if it was opened, or has met a restarted voter in an election. A learner that has run since the cluster was new has done neither.
- **Fix.** A learner forgets that it has probed when a config changes the voters.
- **Test.** `a_learner_that_becomes_the_voter_takes_over_the_unfinished_probes`.
- **Cost.** Such a primary probes every shard once, as one on a new leader does. Before format 10, its first link to each shard waits for that.

**Review.** An independent reviewer disabled the fix, and saw its test fail. Moves during failovers left no probe unfinished.
