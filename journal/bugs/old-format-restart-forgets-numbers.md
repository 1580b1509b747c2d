# Before format 10, a shard on an old disk overlooks a cursor if it restarts again

**Status: ended**, since [no node serves in formats 8 and 9](../retired-formats.md). Commit d155d02d has its test. The test is `outbox_numbers::a_cursor_of_an_older_format_shows_the_loss_even_if_the_fork_has_passed_it_and_restarted`.

**How it shows.** A sole voter goes back to an old disk, uses higher outbox numbers for other shards, and restarts before it can reach the cursor that shows its loss. No write is dropped, but the loss is never reported.

**Cause.** These formats store only the source's highest number for any destination. [For which shards it has used numbers](outbox-numbers-used-again.md#before-format-10) is only in memory.

**An attempt that was undone.** In 4b91a799, each node noted the last number for each destination in rows after its copy's log. The script then passed, at one small row for each flush and each destination in it.
The loss still went unnoticed if a2adec98 had applied the fork's entries, or a snapshot had brought them. It was undone because it changed what formats 8 and 9 store, and every such change belongs in format 10, which already stores these numbers.

We rejected holding all of a restarted primary's links until every cursor has answered, since one absent shard would then stop the links between all others after a failover.
