# `liana follow` trusted a slot that had been made again after a failover

**Status: fixed for every promotion, and for a restore that is not followed by another restart. The rest is open.**

**How it showed.** Found by an independent test of the connectors. A lagging standby was promoted, and a slot of the same name was created on it. The command went on, skipped an update, kept a lost row, and `--wait` succeeded (`testing/defects/tools/follow_trusts_recreated_slot.py`).

**Cause.** The check of continuity replays the log from the slot to the checkpoint, and took all before the slot for confirmed. That holds only for the slot that the command itself has moved.

**Fix.** The checkpoint has the log's lineage: where each timeline ended, and when the server started. At each connection, the command finds where this log left that one: at the first timeline that differs, or else where the server's recovery ended, if it has restarted. If that is before the checkpoint and the slot is past it, the command stops. A synchronised slot is never past it. A checkpoint of an earlier release is trusted, and gains the lineage at its next save.

**What is left.** PostgreSQL starts from an old copy without a promotion, and before the command reaches it, the server restarts once more and the slot is made again, in either order. The timeline is the same, and the second start has erased where the first recovery ended. It is a known issue.

**What else was tried.** We thought through two ways to end the rest, and built neither.

- Confirm only odd positions, which no new slot has. But one byte less never releases a synchronous commit, and one byte more skips a transaction.
- Write a marker into the log at each checkpoint, and confirm only up to the last one, so that every stream must show it again. That would work, but a synchronous standby must confirm each commit at once, and the command would write to an idle PostgreSQL. It is the fix to try next.

**Tests.** `a_slot_that_is_made_anew_after_a_promotion_or_a_restore_stops_it`, which fails on 1d5d46e6, and `a_slot_beyond_a_fork_that_precedes_the_checkpoint_is_refused`. `a_slot_that_is_made_anew_between_a_restore_and_a_restart_stops_it` is expected to fail.

**Cost.** Up to four short queries at each connection.
