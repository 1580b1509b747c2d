# `liana follow` missed values that `ALTER COLUMN ... TYPE` or a renamed label had changed

**How it showed.** It was a documented limit. After `ALTER price TYPE int USING price * 100`, Liana kept the old price for good.

**The cause.** PostgreSQL streams no row for a rewrite or for a change to a type.

**The fix.** The checkpoint records each table's file, the versions of its mapped columns' catalog rows, and a hash of their types with all labels and fields. If the types differ, or both the file and a column do, the command copies the tables again by itself, and `--wait` waits for that. Stopping would have broken the promise that it carries on when `integer` becomes `bigint`, and the catalog cannot tell that change from one with `USING`.

**The test.** `values_that_change_without_a_message_are_copied_again`, in [silent_changes.rs](../../cli/tests/processes/follow/silent_changes.rs).

**The cost.** Some harmless changes cost a whole new copy, during which later changes wait: `integer` to `bigint`, a new label of a mapped enum, and a `TRUNCATE` or `VACUUM FULL` of a table with a mapped column that was altered since the copy.

**Review.** An independent reviewer rewrote a mapped column and a key with `USING`. Both were copied again. A change of owner, or of an unmapped column's type, did not stop it.
