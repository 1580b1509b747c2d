# `liana follow` trusted a slot that had been made again after a failover or a restore

**It is fixed.**

**How it showed.** Found by an independent test of the connectors. A lagging standby was promoted, and a slot of the same name was created on it. The command went on, skipped an update, kept a lost row, and `--wait` succeeded (`testing/defects/tools/follow_trusts_recreated_slot.py`).

**Cause.** The check of continuity replays the log from the slot to the checkpoint, and took all before the slot for confirmed. That holds only for the slot that the command itself has moved.

**Fix.** The checkpoint names a *witness*: the last transaction that the stream has shown, by its position, id and time. The slot is never confirmed past it, and each stream must show it again before anything is saved.
Only a log that is the same up to there can, and a slot that was made after a fork lies beyond it.

So that the slot still moves, the command commits an empty message after the last mapped transaction, and whenever the log has grown by 4 KiB since. If it may be a synchronous standby, it does so for any growth.
A copy counts only once it has a witness. A checkpoint of an earlier release is trusted, and gains one at its first save.

| Attempt | Why it failed |
|---|---|
| To record where each timeline ended, and where the last recovery did | It was built, and caught every promotion. But a restore keeps the timeline, and a second restart erases where the first recovery ended. The witness has replaced it. |
| To confirm only odd positions, which no new slot has | One byte less never releases a synchronous commit, and one byte more skips a transaction. |
| To name a message that lies ahead of the checkpoint | After a long stop, the whole backlog would have to be decoded before the first write. |
| To take only the command's own messages for witnesses | A backlog has none, so the slot would stand still until it had been worked off. |

We had feared that a synchronous commit would wait for the message. It does, for up to 250 ms, but a position is now confirmed as soon as it is saved, which used to take as long.
A clean shutdown waits for each stream to confirm the whole log, which this one never does. It ends because the command's other sessions are closed first.

**Tests.** `a_slot_that_is_made_anew_between_a_restore_and_a_restart_stops_it`, which was the expected failure, `a_slot_that_is_made_anew_after_a_promotion_or_a_restore_stops_it`, `a_postgresql_that_restarts_twice_without_a_loss_is_followed_on_and_then_left_idle`, and the unit tests of `continuity.rs`.
`it_does_not_continue_over_a_gap` waited for the slot to reach the very end of the log. It now waits for it to pass the insert.

**Cost.** Up to four empty commits a second in PostgreSQL. An idle server gets none, or one every 15 s if the command may be its synchronous standby.
A failover that loses the witness stops the command, even if it has lost no mapped change. From PostgreSQL 15 on, the stream also carries other programs' logical messages, and one of over 128 MiB [calls for a new copy](follow-stops-at-large-unmapped-value.md).

**A copy without a stream.** A command that finds at its start that a table has been rewritten copies again, and so saw no witness. It could make Liana equal to a restored PostgreSQL unasked, as we found by reading. It now does so only if the server has not restarted since the checkpoint, and otherwise asks for `--copy-again`. The test is `a_table_that_is_rewritten_after_a_restore_is_not_copied_unasked`.
