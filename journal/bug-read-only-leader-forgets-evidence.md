# A read-only leader forgot the evidence of a loss when it restarted

- **How it showed.** By reading; it was a known limit. If the followers that had seen the lost writes restarted before the leader could write again, the shard went on from its old disk.
- **Cause.** A read-only store can save neither its verdict nor the positions that it has yet to judge.
- **Fix.** The supervisor writes both to a file that was allocated in advance (`evidence_file.rs`), and the next store takes them back. The file lets go of a piece only after a writable store has judged it, and synced.
- **Test.** `a_leader_with_a_full_disk_keeps_the_evidence_of_a_loss_after_its_only_witness_has_gone`.
- **Cost.** Each leader's folder has one more file, of 128 KiB. Earlier releases ignore it.

## A disk that takes no write at all

- **How it showed.** In stories. The witness restarted, and then the leader, and the shard served. A read-only leader also ignored a learner's status, and a read-only sole voter on an old disk served although a later position was known, since it could commit nothing to prove the loss.
- **Fix.** A read-only replica judges its peers' statuses, and sends them its own evidence. From format 10 on it also hands the position to its followers, which give it back on each new connection. A read-only sole voter whose log ends before a reported position counts as lost.
- **Tests.** `the_evidence_that_a_read_only_leader_cannot_save_outlives_its_restart`, `a_learner_exposes_an_old_disk_that_has_become_read_only`, and the planted defect *unsaved-evidence-not-passed-on*.
- **Cost.** One small message for each heartbeat and shard, while a leader is read-only and behind.
- **What remains.** If no other replica can save the verdict, and the leader and all of its followers are down at once, nothing that survives shows the loss. A follower saves no positions, as it saves none of those that it has seen itself.

**Review.** A reviewer read the change, and found no fault. A node that saves nothing cannot tell a restart after it has seen the evidence from one before. Evidence that only followers hold could be kept if they saved positions, which they never do.

## A file that cannot be read

- **How it showed.** By reading. A read error made the file count as empty, and damage to the newer slot brought back older evidence. The shard then served from its old disk.
- **Fix.** The evidence is written to both slots, which are read separately, and a start rewrites a slot that differs. A leader that can read neither does not start.
- **Tests.** `damage_to_either_slot_loses_no_evidence_even_twice_in_a_row` and `a_file_that_cannot_be_read_is_not_taken_for_an_empty_one`.
- **Cost.** A second sync when the evidence changes. A file that is wholly unreadable must be moved away by an operator.
- **What remains.** A file that is deleted, or has garbage in both slots, is a witness that has not survived.
