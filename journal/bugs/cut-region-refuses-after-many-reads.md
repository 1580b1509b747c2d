# A region that was cut off refused items to a connection that had read 700,000 others

It was found after [an earlier fix](cut-region-refuses-whole-shards.md).

**How it showed.** In `cut_region_refuses_items_after_many_reads.py`, a connection was refused 86 of 200 objects that it had never named.

**The cause.** The one Bloom filter was full. The object 0 also had only one bit in it, because zero is its own hash.

**The fix.** [A further filter](../../core/follower/src/fallback/dropped_items.rs) is added for every 65,536 dropped items, up to sixteen.

**The test.** `a_million_dropped_items_stand_for_hardly_any_other_and_more_take_no_further_memory`, which failed without the fix.

**The cost.** Up to 4 MiB for such a connection, within `--client-memory`. The limit has moved and is not gone, since no bounded memory can name any number of items: one other item in a hundred is refused after two million.

**Review of the larger filters.** A test's bound rose from 256 KiB to 1 MiB, which is exactly the four filters that its items fill. A connection's filters count towards `--client-memory`, so that bound is as it was. Each partition's own table can take 4 MiB more, out of the margin.

**This stays open beyond a million.** In `promises/cut_region_refuses_items_after_millions_of_reads.py`, a connection that had read three million was refused 304 of 1,000 others.
