# A block behind the retry of a delegated block was refused between distant regions

**It is fixed.** The simulator found it.

**How it showed.** At d587dc31, damage seed 151006176 broke promise 6. With round trips of 226 to 279 ms, a block got `OVERLOADED` behind a single earlier block, long after the last fault.
In damage seed 173019795, at c1588989, a single write to the retried block's link was refused in the same way, before any fault. Format 11 needs a greater distance.

**Cause.** The earlier block was the retry of one that had been [delegated](../../core/model/src/replication/pipeline.rs). Its own coordinator names the delegate, and turns the rest of its run away. The follower waited for those refusals, and then relayed the retry through the same coordinator.
The parts of a relayed block keep no order with its chain, so the next block waited for its answer.

**Fix.** The retry [dissolves its chain](../dependent-writes.md#the-design), and goes straight to its delegate. The writes behind it return to their session, and follow it there. No follower relays a block any more.

**Tests.** The stories `a_block_behind_the_retry_of_a_delegated_block_is_not_refused`, at 450 ms, and `the_rest_of_a_pipeline_of_delegated_blocks_is_retried_together`, which failed without the fix. The planted defect is `chain-overtakes-retry`.

**Cost.** The blocks with keys behind such a retry each ask for their delegate, which takes one more commit.
