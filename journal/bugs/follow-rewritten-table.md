# `liana follow` copied a table as empty if it was rewritten during the copy

**How it showed.** In `follow_copies_rewritten_table_as_empty.py`, a later table's key became `bigint` while the first table was being copied. None of its 100 rows arrived, and `--wait` succeeded.

**The cause.** A rewrite is not MVCC-safe, so the table looks empty to an older snapshot. The copy locked each table only when its cursor reached it. `--compare` had the same gap.

**The fix.** Both lock every mapped table as soon as they have their snapshot, and check that each table's file is still the one that the snapshot shows. The copy also reads the schema and the publication again inside the snapshot, and starts over if either has changed.

**The test.** `a_table_that_is_rewritten_during_the_copy_is_not_copied_as_empty`, in [silent_changes.rs](../../cli/tests/processes/follow/silent_changes.rs).

**The cost.** `ALTER TABLE` and `TRUNCATE` of any mapped table wait for the copy, as they do for `pg_dump`. Before, only the tables that had already been reached waited.

**Review.** An independent reviewer found that the lock needed too many privileges.

**Found later.**

- [`liana follow` failed for a user who may read only the mapped columns](follow-refuses-column-privileges.md)
