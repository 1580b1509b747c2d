# A start on a full disk forgot a very large batch that it could not finish

**It is fixed.**

**How it showed.** A review suspected it. In the test, a crash interrupts [such a batch](salvage-splits-large-batch.md), the next start cannot write, and the MANIFEST is then lost. The salvage brought back rows that the batch had replaced.

**Cause.** The start deleted the batch's folder after any error, so that damage to its files could not keep the store closed. It also gave up all further rows at the first that was damaged.

**Fix.** Only damage to those files gives the folder up. After any other failure it stays, and the store does not open for writing, as after any failed write. A damaged row is skipped.

**Tests.** `a_start_on_a_full_disk_leaves_a_large_batch_for_the_next_start_to_finish` failed without the fix. `no_damage_to_the_files_of_a_large_batch_keeps_a_salvaged_store_closed` is its control.

**Cost.** Such a leader stays read-only until its disk has room for the batch once more.

**Review.** The fix was read, and nothing was found. No new fault was staged.
