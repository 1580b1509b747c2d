# A plain block on one shard was seen in part

**Status: fixed.**

**How it showed.** In the check of the promises, three reads saw one of a block's two new links in a list, for 313 ms. The contract says that a block whose ids are all on one shard takes effect in one step. With no fault, a script showed it in 24 of 1,463 reads.

**Cause.** A pipelined block that depends on an earlier one is decided by that one's shard, and so reaches its own as a part. A part's writes that met an isolated block's lock were parked one by one, and the others were made at once.

**Fix.** A part whose writes are the first of its block, with no gap, may be all of it, and is parked whole. A part does not say how many writes its block has, so some parts of larger blocks wait whole too.

**Cost.** The other items of such a part are held until the lock ends.

**Tests.** `a_block_on_one_shard_waits_whole_although_another_shard_has_sent_it`, and `block_on_one_shard_is_split_by_a_lock.py`.
