# The retry of a block that its delegate has placed is refused between distant regions

**Status: it showed only in format 10, [which is retired](old-release-loses-writes-in-upgrade.md).** Its story passes in format 11 at the same distance. Greater distances are untried.

**How it showed.** The story of [the fix that lets a delegate place new ids](delegated-block-keeps-its-key-shards.md) fails with 280 ms between all regions. A lone retry gets `OVERLOADED` in an idle cluster. It passes with 230 ms.

**Cause.** The block's key shard has returned, and the shard that was chosen instead has left. The retry learns of its delegate from its own coordinator, and is then relayed three times: as the block, as a proposal, and as the placed block.
That does not fit its deadline. Nothing is written, but the client does not get its first result, and the text blames the shard's load. Each further retry takes the same way, until a home moves again.
Before that fix, such a block was answered, and was homed in the wrong region.

**Why it is open.** A retry that is in no chain goes straight to its delegate. This one began a chain when it was admitted, and its queue cannot tell whether a later write has joined.
To leave the queue needs the same change to the order of a connection's writes as [a like bug](block-behind-relayed-retry.md) does. It was not built.

**Test.** The ignored story `the_retry_of_a_block_that_its_delegate_has_placed_is_not_refused_between_distant_regions`, which `retry_of_placed_delegated_block_is_refused.py` runs.
