# `liana changes` stayed in a region that was cut off, if that region's own shards were busy

It was found after [an earlier fix](changes-stalls-in-cut-off-region.md).

With `survive = "node"`, a region that is cut off still writes its own shards, so there was no silence. The command now makes its `FRESH` read every five
seconds in any case, beside the reads of the feed (`the_command_leaves_a_region_that_is_cut_off_although_that_regions_own_shards_are_busy`). While some shard is unavailable
everywhere, it therefore reconnects about every 15 seconds, and pauses for a second each time.
