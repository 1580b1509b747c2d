# `liana follow` missed rows of a table that was unlogged, or a partition, for a while

**How it showed.** With a publication `FOR ALL TABLES`, a row that was inserted between `SET UNLOGGED` and `SET LOGGED` never arrived, and `--wait` succeeded. So it was between `ATTACH` and `DETACH PARTITION`, with `publish_via_partition_root`.

**Cause.** Neither gap changes a row of the publication.

**Fix.** With a publication of all tables, a new file makes the command copy the tables again. With `publish_via_partition_root`, any new version of the table's catalog row does.

**Test.** `rows_that_were_written_while_a_table_was_unlogged_are_copied` and `rows_that_were_written_while_a_table_was_a_partition_are_copied`.

**Cost.** With such a publication, `TRUNCATE` and `VACUUM FULL` cost a new copy. The publication that the command makes itself is of neither kind.

**Review.** A reviewer deleted a row of an unlogged table, and wrote through a passing parent under the command's own publication, and both arrived. But [a partition's parent could join the publication](follow-partition-sent-as-parent.md) without a trace, which is fixed.
