# A read-only leader forgot the evidence of a loss when it restarted

- **How it showed.** By reading; it was a known limit. If the followers that had seen the lost writes restarted before the leader could write again, the shard went on from its old disk.
- **Cause.** A read-only store can save neither its verdict nor the positions that it has yet to judge.
- **Fix.** The supervisor writes both to a file that was allocated in advance (`evidence_file.rs`), and the next store takes them back. The file lets go of a piece only after a writable store has judged it, and synced.
- **Test.** `a_leader_with_a_full_disk_keeps_the_evidence_of_a_loss_after_its_only_witness_has_gone`.
- **Cost.** Each leader's folder has one more file, of 128 KiB. Earlier releases ignore it.

**Found later.**

- [A leader whose disk took no write at all forgot the evidence of a loss](unwritable-disk-forgets-evidence.md)
- [A file of evidence that could not be read counted as empty](unreadable-evidence-counts-as-none.md)
