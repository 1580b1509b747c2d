# `liana follow` kept the values of a column that another had replaced

**How it showed.** In `follow_misses_swapped_column.py`, one transaction dropped a mapped column and gave its name to another. All 100 objects kept the old value.

**The cause.** The checkpoint knew a column only by its name and its kind of type.

**The fix.** It also records the columns' numbers ([origin.rs](../../tools/postgres/src/origin.rs)), and the command and `--wait` stop if they change.

**The test.** `a_column_that_another_has_replaced_stops_it`, in [silent_changes.rs](../../cli/tests/processes/follow/silent_changes.rs).

**The cost.** A checkpoint of an earlier release has no such record, and so no proof that its copy is right. Its tables are copied again once.

**Review.** An independent reviewer found that [an exchange of names that is undone](follow-columns-swapped-back.md) passed.
