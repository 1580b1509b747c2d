# `liana changes` stalled silently in a region that was cut off

**How it showed.** It had been given followers of two regions, and printed nothing for as long as the first was cut off.

**Cause.** Such a region answers `XREAD` with nil, as a quiet cluster does.

**Fix.** After five seconds of silence the command makes a `FRESH` read. If that fails, or anything else does, it says so and connects to the next address, which must be of the same cluster.

**Test.** `the_command_carries_on_when_its_region_is_cut_off`.

**Cost.** An idle command reads eight ids with `FRESH` every five seconds.

**Review.** An independent reviewer ran the reproduction again, and it held. No new attack was tried.

**A gap in the first fix.** With `survive = "node"`, a region that is cut off still writes its own shards, so there was no silence. The command now makes its `FRESH` read every five
seconds in any case, beside the reads of the feed (`the_command_leaves_a_region_that_is_cut_off_although_that_regions_own_shards_are_busy`). While some shard is unavailable
everywhere, it therefore reconnects about every 15 seconds, and pauses for a second each time.
