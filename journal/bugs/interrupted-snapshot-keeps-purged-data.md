# An interrupted snapshot kept purged data on the disk

**Status: fixed**, with no new format. An independent test of the storage found it.

**How it showed.** A primary restarted while it sent a snapshot, and its successor sent its longer log instead. Data that was purged later stayed in the receiver's files through every full compaction, while the metric said that it was erased (`testing/defects/store/interrupted_snapshot_keeps_purged_data.py`).

**Cause.** The rows that had arrived lay in the replica's spare copy, which only the next snapshot cleared. The same went for a whole snapshot that Raft declined, and for one that a restart cut short.

**Fix.** One rule covers them: a replica that is current, and is not being sent a snapshot, clears its spare copy if that may have rows. A start looks for such rows, so those that an earlier release has left go too.
To clear it at every start would be simpler. But an inventory that damage has rolled back may take the newer copy for the spare, and that may be the last one.

**Tests.** The story `the_rows_of_a_snapshot_that_was_interrupted_and_then_not_needed_are_deleted`, and the planted defect `needless-snapshot-is-kept`.

**Cost.** Two seeks for each replica at a start, which we did not time.
