# Keeping the rows of intact tables made a recovery ignore a complete log

- **How it showed.** A young standalone server lost an old table, and `liana recover` gave up its 400 objects. The release before had restored them all from the Raft log (`recover_ignores_complete_log.py`).
- **Cause.** A log is replayed from its start only into a copy that has no rows. Since a recovery [keeps the rows of intact tables](recovery-drops-intact-rows.md), one such row prevented that.
- **Fix.** If any of a copy's state lies in unreadable ranges, and its log is intact from the first entry on, the state is cleared and the log is replayed, in the promotion's one batch. A copy that is unverified is excepted, since its log may be cut short.
  A first fix did that only if all of the state was unreadable.
- **Tests.** `a_recovery_rebuilds_the_rows_of_a_lost_table_from_a_log_that_is_complete` and `a_recovery_replays_a_complete_log_although_most_of_the_copy_can_be_read`.
- **Cost.** None.
- **What remains.** Logs are complete only in shards that have had few writes. Before format 10, a copy whose position is unreadable may be said to lack writes that its log restores.

**Review.** It found two faults in how the recovery counted on the log.

**Found later.**

- [A recovery misreported what its log could restore, and trusted a log that was damaged meanwhile](recovery-trusts-damaged-log.md)
