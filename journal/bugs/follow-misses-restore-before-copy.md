# `liana follow` missed that PostgreSQL had gone back to before its last copy

It was found after [an earlier fix](follow-postgresql-restored.md).

A snapshot of PostgreSQL from before the last copy passed if no mapped table had changed since that copy, and Liana kept a row that PostgreSQL had lost. The checkpoint now records where the copy's slot began (`a_postgresql_that_goes_back_to_before_the_last_copy_stops_it`).

**Cost.** One more field in the checkpoint.

**Review.** A reviewer restored PostgreSQL to before a copy that the command had made by itself for a rewritten column, and let the log grow past the checkpoint. The command, `--wait` and `--status` all failed, and `--copy-again` mended the rows.
