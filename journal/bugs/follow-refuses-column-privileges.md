# `liana follow` failed for a user who may read only the mapped columns

It was found after [an earlier fix](follow-rewritten-table.md).

An independent reviewer found that `LOCK TABLE` refused a user who may read only the mapped columns. An empty `SELECT` now takes the same lock (`a_user_who_may_read_only_the_mapped_columns_can_follow`).

**Cost.** None.
