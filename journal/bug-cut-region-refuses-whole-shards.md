# A connection that had looked up many absent objects was refused whole shards

**How it showed.** A connection looked up 70,000 absent ids through another region. After a fallback it was refused a fifth of 200 objects that it had never named.

**The cause.** A full table of seen versions replaced its oldest entries with a floor, which stood for every item of the shard.

**The fix.** [A Bloom filter](../core/follower/src/source/dropped_items.rs) remembers which items were dropped, and whether they were absent. The floor applies only to those.

**The tests.** `a_floor_stands_only_for_the_items_that_were_dropped_until_the_table_collapses`, and `cut_region_refuses_whole_shards.py`.

**The cost.** 256 KiB for a table that has overflowed, until the region catches up. The filter mistakes 1% of other items after 200,000 were dropped, and half of them after a million. No bounded memory can be exact.
A follower that is short of `--client-memory` still drops everything but the floors.

## After 700,000 reads

**How it showed.** In `cut_region_refuses_items_after_many_reads.py`, a connection was refused 86 of 200 objects that it had never named.

**The cause.** The one Bloom filter was full. The object 0 also had only one bit in it, because zero is its own hash.

**The fix.** [A further filter](../core/follower/src/source/dropped_items.rs) is added for every 65,536 dropped items, up to sixteen.

**The test.** `a_million_dropped_items_stand_for_hardly_any_other_and_more_take_no_further_memory`, which failed without the fix.

**The cost.** Up to 4 MiB for such a connection, within `--client-memory`. The limit has moved and is not gone, since no bounded memory can name any number of items: one other item in a hundred is refused after two million.

**Review of the larger filters.** A test's bound rose from 256 KiB to 1 MiB, which is exactly the four filters that its items fill. A connection's filters count towards `--client-memory`, so that bound is as it was. Each partition's own table can take 4 MiB more, out of the margin.
