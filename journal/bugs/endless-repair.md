# Two bad bytes in one table made a leader repair its store for ever

- **How it showed.** The store was repaired 19 times in a minute "with no loss", and every full compaction failed (`repair_of_table_loops_for_ever.py`).
- **Cause.** The patch blanked a bad index partition, and so never saw a bad data block that it listed. The repaired instance shared the block cache, which still had the partition, so compactions still reached that block.
- **Fix.** A repair that loses rows gives the new instance an empty block cache.
- **Test.** `a_cached_index_does_not_lead_to_a_bad_block_that_a_patch_has_cut_off`.
- **Cost.** Misses are slower until the cache is warm again. Pinned indexes are held twice until the old instance's last snapshot ends.

**Review.** A reviewer flipped two bytes just past the data blocks, where the index begins, and six within them, in each of two tables at once, under writes and a compaction every ten seconds. No repair was repeated, both shards were rebuilt, and `liana check` passed.
