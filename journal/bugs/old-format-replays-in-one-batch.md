# Before format 10, a copy without a position is replayed in one batch

**Status: ended**, since [no node serves in formats 8 and 9](../retired-formats.md). Commit d155d02d has its test. The test is `store::recover::tests::a_long_log_of_an_older_format_is_replayed_in_small_batches_although_the_position_is_unreadable`.

**How it shows.** A copy's position is unreadable, and its log of 25 MiB is complete. The recovery restores every object, but in one batch of that size, so nothing bounds its memory but the length of the log.

**Cause.** [A replay in pieces](long-salvaged-log-not-replayed.md) takes only entries that are known to be committed, and these formats keep no second position to show that. No fix has been tried.
