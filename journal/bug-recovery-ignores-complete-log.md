# Keeping the rows of intact tables made a recovery ignore a complete log

- **How it showed.** A young standalone server lost an old table, and `liana recover` gave up its 400 objects. The release before had restored them all from the Raft log (`recover_ignores_complete_log.py`).
- **Cause.** A log is replayed from its start only into a copy that has no rows. Since a recovery [keeps the rows of intact tables](bug-recovery-drops-intact-rows.md), one such row prevented that.
- **Fix.** If all of a copy's state lies in unreadable ranges, and its log is intact from the first entry on, the ranges are cleared and the log is replayed. A copy that is unverified is excepted, since its log may be cut short.
- **Test.** `a_recovery_rebuilds_the_rows_of_a_lost_table_from_a_log_that_is_complete`.
- **Cost.** None.
- **What remains.** A complete log is not replayed if only part of the copy is unreadable. Logs are complete only in shards that have had few writes.
