# A delegated block that was retried kept key shards that had left

**Status: fixed.**

**How it showed.** It was found by reading, beside [a like bug](refused-add-keeps-its-placement.md), and confirmed by a story. A pipelined block with `ONCE` and a new id is delegated, and is then refused or lost.
The id's key shard leaves the region. The retry made its object on that shard, in another region.

**Cause.** The block's coordinator files either a placement or a delegation under the key. Once it had filed a delegation, nothing could place the ids, because only the delegate knows whether the block has been made.

**Fix.** The delegate places them, under the key with which it would file the block, and then turns that block away. It also decides the placed block, which so keeps its path, and its order among its connection's writes.
A retry that is in no chain goes straight to the delegate. One that is in a chain is relayed as before, and so is its proposal.

**Test.** The story `a_delegated_block_that_was_never_made_is_made_once_and_at_home_after_its_key_shard_has_left`, which fails without the fix.

**Failed attempt.** The placed block first went back to its own coordinator. A retry that was pipelined behind another block would then have been overtaken, and had to be refused, at any distance.

**Cost.** Format 10: a placement can be relayed, and `Rejection` has a variant for its answer. Such a retry takes one or two more commits on the delegate.
The longest case is a retry after the key shard has returned and the placed shard has left, which is relayed three times. With 230 ms between all regions, the story's retries are all answered.
With 250 ms some no longer fit their deadline, and get `OVERLOADED`. The story has 200 ms, and the same one at 280 ms is [an expected failure](retry-of-placed-delegated-block-is-refused.md).

**Review.** Delegated and relayed blocks were in each attack on [the chain of placements](refused-add-keeps-its-placement.md), and none was made twice. With the delegate's check of its placement disabled, two stories fail, one of them in the simulator's model.
By reading only: a relayed placement takes one number in the outbox whatever its answer, and a block that is turned away for a placement is padded. [A recovery that loses a placement](recovery-loses-once-keys.md) has lost a `ONCE` key, so two attempts can then both be made.
