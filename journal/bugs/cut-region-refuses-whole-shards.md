# A connection that had looked up many absent objects was refused whole shards

**How it showed.** A connection looked up 70,000 absent ids through another region. After a fallback it was refused a fifth of 200 objects that it had never named.

**The cause.** A full table of seen versions replaced its oldest entries with a floor, which stood for every item of the shard.

**The fix.** [A Bloom filter](../../core/follower/src/fallback/dropped_items.rs) remembers which items were dropped, and whether they were absent. The floor applies only to those.

**The tests.** `a_floor_stands_only_for_the_items_that_were_dropped_until_the_table_collapses`, and `cut_region_refuses_whole_shards.py`.

**The cost.** 256 KiB for a table that has overflowed, until the region catches up. The filter mistakes 1% of other items after 200,000 were dropped, and half of them after a million. No bounded memory can be exact.
A follower that is short of `--client-memory` still drops everything but the floors.

**Found later.**

- [A region that was cut off refused items to a connection that had read 700,000 others](cut-region-refuses-after-many-reads.md)

**Review.** The test of that bound is strict again: at every step, it allows one filter for each 65,536 items that have been dropped so far.
