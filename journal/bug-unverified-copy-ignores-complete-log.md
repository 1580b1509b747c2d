# After a crash during a compaction, a recovery ignored a complete log

**How it showed.** `a_recovery_rebuilds_the_rows_of_a_lost_table_from_a_log_that_is_complete` failed once on a busy machine, and acknowledged writes were lost.

**Cause.** The kill had left a table that the MANIFEST did not list. With another table missing, the store was then salvaged, and [the whole log](bug-recovery-ignores-complete-log.md) was never replayed for a salvaged copy, since it may be cut short.

**Fix.** It is [replayed](../core/store/src/copies/promote.rs) if its entries lead from the first to the copy's position without a break, and no item is later than that position.

**Test.** `a_complete_log_rebuilds_a_lost_table_although_a_crash_has_left_an_unfinished_one`, which failed without the fix.

**Cost.** Listing such a copy reads its log and its items once more. Only a log of up to 4 MiB is replayed, because a replay is one batch, and [a recovery's memory](bug-recovery-memory.md) must stay bounded.
A salvaged copy with a longer log still keeps only the rows that can be read, and is listed as unverified.

**Review.** Stories brought back rows of an earlier history, and made the position stale. Both [broke the replay](bug-replay-discards-salvaged-rows.md).
