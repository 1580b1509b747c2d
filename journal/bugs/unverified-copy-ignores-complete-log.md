# After a crash during a compaction, a recovery ignored a complete log

**How it showed.** `a_recovery_rebuilds_the_rows_of_a_lost_table_from_a_log_that_is_complete` failed once on a busy machine, and acknowledged writes were lost.

**Cause.** The kill had left a table that the MANIFEST did not list. With another table missing, the store was then salvaged, and [the whole log](recovery-ignores-complete-log.md) was never replayed for a salvaged copy, since it may be cut short.

**Fix.** It is [replayed](../../core/store/src/copies/replay.rs) if its entries lead from the first to the copy's position without a break, and no item is later than that position.

**Test.** `a_complete_log_rebuilds_a_lost_table_although_a_crash_has_left_an_unfinished_one`, which failed without the fix.

**Cost.** Such a copy's log and items are read once more. At first only a log of up to 4 MiB was replayed; [a longer one now is too](long-salvaged-log-not-replayed.md).

**Review.** Stories brought back rows of an earlier history, and made the position stale. Both [broke the replay](replay-discards-salvaged-rows.md).

**Review of those guards.** Tests by someone who had not written them broke them in three ways, which are fixed: [a stale position](stale-position-prevents-replay.md) prevented a replay that was needed, [a lost header](replay-trusts-log-without-header.md) allowed one
that dropped rows, and [a replaced entry](replay-applies-replaced-entry.md) was replayed. Reading the code showed no fault for the catalog, whose changes are not in the feed but give its row a version, and no read of the old rows during a replay.
