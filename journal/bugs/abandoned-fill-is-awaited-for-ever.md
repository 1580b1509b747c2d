# After a bulk load, a leader never answered the misses of one list

**Who found it.** The simulator, in seed 640006903 at 1c1d8044.

**How it showed.** Long after a load, with no fault, both followers of a region got no fill for one list, so its read failed.

**The cause.** A closed shard still applies inverse links. They made the list hot, so the leader began a fill for its own cache. The read queue dropped that read, since the shard was closed, but the pending fill stayed. Every later fetch joined it.

**The fix.** The queue hands back each job that it drops, and the leader forgets its pending fill, its hedge or its list's unfinished filter. That adds no work to any other read.

**The test.** `a_list_that_became_hot_while_a_load_had_closed_its_shard_is_filled_afterwards`.
