# A region that was cut off refused the items of its clients' blocks

It was found after [an earlier fix](cut-region-refuses-written-items.md).

**How it showed.** In `cut_region_refuses_http_after_others_blocks.py`, new HTTP connections were refused the lists that another client had changed in a block, and that the follower had then evicted.

**The cause.** A block's items were fetched only after its commit, so the stream never brought the block's own changes, and there was nothing to apply to the older replica's answer.

**The fix.** They are fetched before the block is sent, as any other write's are.

**The tests.** The story `after_a_fallback_the_evicted_lists_of_a_block_are_answered` failed without the fix. `after_a_fallback_a_cached_entry_answers_those_who_saw_it_and_nobody_who_saw_newer` used a block to get a write whose fetch is lost, and now uses a slow disk.

**The cost.** While the stream is remote, the fetches come before the block on its connection, and are made even if the block is then refused. The change is still missed if the leader takes longer to read the list than to commit the block.
