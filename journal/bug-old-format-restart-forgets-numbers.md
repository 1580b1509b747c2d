# Before format 10, a shard on an old disk overlooked a cursor if it restarted again

Fixed on nodes of this release, except after a snapshot. The script is `stories/old_format_restarted_fork_passes_cursor.py`.

**How it showed.** A sole voter went back to an old disk, used higher outbox numbers for other shards, and restarted before it could reach the cursor that showed its loss. No write was dropped, but the loss was never reported.

**Cause.** These formats store only the source's highest number for any destination. [For which shards it had used numbers](bug-outbox-numbers-used-again.md#before-format-10) was only in memory.

**Fix.** Each node [notes the last number for each destination](../core/store/src/state/last_numbers.rs) in rows after its copy's log. They are in no snapshot, and decide nothing that is applied or sent.
The previous release never reads them, and deletes them with the copy. It may apply entries after a rollback, so a header says up to which position the notes are complete. If the copy is elsewhere, they begin again from its highest number.

We rejected holding all of a restarted primary's links until every cursor has answered, since one absent shard would then stop the links between all others after a failover.

**Tests.** `a_cursor_of_an_older_format_shows_the_loss_even_if_the_fork_has_passed_it_and_restarted`, which failed without the fix, and `the_notes_of_the_last_numbers_outlast_a_restart_unless_entries_were_applied_without_them`.

**Cost.** Until format 10 is finalised: one small row for each flush that applies entries, and one for each destination in it. A replica scans its notes at its start, and keeps about 20 bytes of memory for each destination, in place of a bit.

## What is left

The fork's entries may be applied by the previous release, or reach the primary in a snapshot (`stories/old_format_fork_without_notes_passes_cursor.py`). A crash just after a large entry also makes the notes begin again.
In one execution, the source delivers 1 to 3 to D, and 4 to 10 to E. In the other it delivers 1 to 3 to D, goes back to an old disk, and delivers 1 to 10 to E. Without notes, it has the number 10 and D has 3 in both.
To refuse would stop every healthy shard at its upgrade. Only a comparison of the links themselves could tell, which is what `liana check` does.
