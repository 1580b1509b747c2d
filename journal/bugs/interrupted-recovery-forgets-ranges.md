# A recovery that was run again did not know which rows were lost

Fixed from format 10 on. No node [serves in an earlier one](../retired-formats.md) any more. The test of that case was `store::recover::tests::an_interrupted_recovery_of_an_older_format_still_knows_the_lost_ranges`.

- **Symptom.** A node stopped during a recovery. The next attempt made an `IFVERSION 0` that a lost object had refused.
- **Cause.** The first attempt had made [the lost ranges](recovery-forgets-lost-ranges.md) readable, and kept them only in memory.
- **Fix.** [The recovery](../../core/store/src/store/recover.rs) first saves them in a row beside the copy's log, in the batch that marks the copy as unverified. Each attempt adds to the row, and the promotion deletes it with the log.
- **Test.** `a_recovery_that_was_interrupted_still_knows_the_lost_ranges`, which failed without the fix.
- **Cost.** One new row in format 10, which exists only in a quarantined copy.
- **What is left.** The older formats must store no new row. Another order of the steps would not help, since the end of the log needs the rows that become readable.
  The second plan calls the copy unverified, and no longer names the ranges.

**Review.** A standalone server on RocksDB was killed after it had saved the row, and at once or 3 s after it had made the ranges readable, in the latter cases also with a power cut. Each next attempt found the row, left the refused block out, and deleted the row.
With the row ignored, the refused block was made. The rest was read. A quarantined copy never changes, only a promotion revives it, and both that and its deletion clear the row, so the row cannot describe other data.
It could return only if damage also undid that deletion, and a later recovery would then leave out conditions on absent items in those ranges. The row is saved only if the copy has applied format 10.
