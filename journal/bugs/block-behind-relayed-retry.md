# A block behind the retry of a delegated block is refused between distant regions

**Status: it showed only in format 10, [which is retired](old-release-loses-writes-in-upgrade.md).** Its story passes in format 11 at the same distance. Greater distances are untried.

**How it showed.** At d587dc31, damage seed 151006176 broke promise 6. With round trips of 226 to 279 ms, a block got `OVERLOADED` behind a single earlier block, long after the last fault.
In damage seed 173019795, at c1588989, a single write to the retried block's link was refused in the same way, before any fault.

**Cause.** The earlier block was the retry of one that had been [delegated](../../core/model/src/replication/pipeline.rs). Its own coordinator names the delegate, and turns the rest of its run away. The follower waits for those refusals, and then relays the retry through the same coordinator.
The parts of a relayed block keep no order with its chain, so the next block waits for its answer. In the seed that came after 2.5 s, which left the next block too little time for its own round trips.
The refusal is true, since nothing is written, but its text blames the shard's load.

**Why it is open.** These ways were considered. None was built, since each changes what keeps a connection's writes in order.

| Option | What it needs |
|---|---|
| Sending the retry straight to its delegate, which saves two round trips | The chain's later writes must go back to their session, or be held by one shard's queue for a write in another's. |
| Letting the coordinator relay the retry at once, which saves two as well | The write must carry an expiry by the age of a shard that the follower has not yet been told of. |
| Not waiting for the refusals of the rest of the run | It would save 0.3 s in the seed, and nothing in the story. |

**Test.** The ignored story `a_block_behind_the_retry_of_a_delegated_block_is_not_refused`, which `block_behind_relayed_retry_is_refused.py` runs.
