# `liana follow` ignored the rows of child tables

**How it showed.** In `follow_ignores_inherited_rows.py`, 100 of a table's 101 rows never arrived, and `--compare` printed "0 differ".

**The cause.** A table that others inherit from was accepted, while the copy, the comparison and the publication used `ONLY`.

**The fix.** Such a table is refused, at the start and by the check that runs every five seconds. No unique index spans the children, so two rows could share an id, and following them is no option.

**The test.** `a_table_with_inherited_rows_is_neither_followed_nor_compared`, in [silent_changes.rs](../../cli/tests/processes/follow/silent_changes.rs).

**The cost.** None.

**Review.** An independent reviewer ran the reproduction again, and it held.

**Review.** A second reviewer added a child just before `--wait`, and by `INHERIT` while the command was stopped, and `--wait` failed both times. A mapped table that is itself a child stayed right through an `UPDATE` and a `TRUNCATE` of its parent.
