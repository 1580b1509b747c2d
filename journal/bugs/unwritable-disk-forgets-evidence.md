# A leader whose disk took no write at all forgot the evidence of a loss

It was found after [an earlier fix](read-only-leader-forgets-evidence.md).

- **How it showed.** In stories. The witness restarted, and then the leader, and the shard served. A read-only leader also ignored a learner's status, and a read-only sole voter on an old disk served although a later position was known, since it could commit nothing to prove the loss.
- **Fix.** A read-only replica judges its peers' statuses, and sends them its own evidence. From format 10 on it also hands the position to its followers, which give it back on each new connection. A read-only sole voter whose log ends before a reported position counts as lost.
- **Tests.** `the_evidence_that_a_read_only_leader_cannot_save_outlives_its_restart`, `a_learner_exposes_an_old_disk_that_has_become_read_only`, and the planted defect *unsaved-evidence-not-passed-on*.
- **Cost.** One small message for each heartbeat and shard, while a leader is read-only and behind.
- **What remains.** If no other replica can save the verdict, and the leader and all of its followers are down at once, nothing that survives shows the loss. A follower saves no positions, as it saves none of those that it has seen itself.

**Review.** A reviewer read the change, and found no fault. A node that saves nothing cannot tell a restart after it has seen the evidence from one before. Evidence that only followers hold could be kept if they saved positions, which they never do.
