# The retry of a block that its delegate had placed was refused between distant regions

**It is fixed.**

**How it showed.** In format 10, the story of [the fix that lets a delegate place new ids](delegated-block-keeps-its-key-shards.md) failed with 280 ms between all regions. A retry got `OVERLOADED` in an idle cluster. Format 11 needs a greater distance.

**Cause.** The block's key shard had returned, and the shard that was chosen instead had left. The retry learnt of its delegate from its own coordinator, and was then relayed three times: as the block, as a proposal, and as the placed block.

**Fix.** The retry [goes straight to its delegate](block-behind-relayed-retry.md).

**Test.** The story `the_retry_of_a_block_that_its_delegate_has_placed_is_not_refused_between_distant_regions`, which at 370 ms failed without the fix.

**Cost.** None. The retry still takes four commits in a row.
