# Before format 10, one block of merges still stalled its worker

It was found after [an earlier fix](merges-in-blocks-stall-leaders.md).

Before format 10 the stall remained: in `testing/defects/known/old_format_block_of_merges_stalls_worker.py`, a write to another shard took 12.6 s.

**The old formats.** There, a replica now works out an entry's merges (`core/state/src/prefetch/merges.rs` in d155d02d) one at a time before it applies the entry, and its worker serves the other shards in between. The entry then reads and parses none of those objects.
A replica that holds over 2 MiB of results keeps the node's turn for large entries, which bounds the memory. The block's own shard still waits for the parsing.
The tests are `merges_that_are_worked_out_ahead_have_the_same_outcomes_and_leave_the_entry_nothing_to_read` and `a_block_of_large_merges_in_an_old_format_is_spread_over_many_flushes`.

**Second review.** Read for stale results. A result depends only on the stored row and the patch, every write or cleared range drops it, and none outlives its entry. The script was run again.
