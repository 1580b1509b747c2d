# A copy that has lost rows of its outbox numbers the end of its log wrongly

Open. The script is `stories/lost_outbox_rows_shift_later_numbers.py`. It was found by reading, as a sibling of [the undecided block's numbers](bug-recovery-shifts-outbox-numbers.md).

- **Symptom.** The last row of a backlog is unreadable, and the log goes on with a link. After `liana recover`, that link lacks its other side, although its entry and its lists were intact.
- **Cause.** A backlog's end is not stored, but is found by scanning its rows. So the link's row gets the lost row's number, which the destination's cursor has passed.
  By the code, a backlog that is lost whole begins again from the shard's highest number, so a row can also get too high a number, and be applied twice. And a copy that has lost a cursor skips the deliveries that depend on it, with the rows that they had made.
- **What the operator is told.** The report of such a copy lists unreadable "writes on their way to or from this shard". It does not say that one may be repeated.
- **What was tried.** Padding makes the numbers independent of the items, and the test shows that this is not enough. To drop every later row would prevent a repeat, but most backlogs are empty, and then the numbers are right.
  Each row, cursor and trim could name the entry and the command that made the row. That changes every delivery, and was not attempted.
