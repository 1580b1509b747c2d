# A region that was cut off during a bulk load refused every read

**Found by** the design of [bulk loads](../bulk-loads.md), which listed it as a known issue.

**How it showed.** A region was cut off after a load had closed its replicas. It refused reads until the heal, even of items that the load left alone, which breaks promise 7.

**Cause.** A closed replica answered nothing, and could not learn how the load had ended.

**Fix.** An item that the load does not bring is the same before it and after it. A follower that is cut off [sends its misses to the closed replica as hedges](../../core/follower/src/reads/closed_shards.rs).
The replica [searches the load's sorted chunks](../../core/state/src/load/search.rs), and answers unless they have the item. No message or row is new.

To answer whatever exists would have needed no search, since a load only adds. But it would refuse every empty list, and a delivery that the region has missed can still delete an item that the load then brings.

**Tests.** `a_region_that_is_cut_off_during_a_load_answers_for_an_object_that_the_load_leaves_alone` was an expected failure. `a_region_that_is_cut_off_during_a_load_refuses_exactly_the_items_of_the_load` catches *closed-shard-shows-loaded-item*.

**Cost.** Such an answer is not cached, and each reads about one chunk of 256 KiB for every doubling of the shard's load. A load fails if such a follower answers when it is asked to confirm the close.

**What is left.** The load's own items are refused, or a Redis Cluster client could see a part of it.

## While the shards open, and large ranges

**How it showed.** If some of the region's replicas had opened again, the follower held all reads of the others. An independent test of the tools also found that a range of over 1 MiB was refused, since a hedge has no pages.

**Fix.** A new message, `ClosedQuery`, is answered in pages. It may name a load, and the replica then answers only if that very load has closed it. Such an answer is true on both sides of the load, so it counts as one from after it.
It goes to any leader that knows format 12, so it needs no finalising.

**Tests.** `a_region_that_is_cut_off_while_a_load_opens_answers_for_an_object_that_the_load_leaves_alone` was an expected failure. `a_region_that_is_cut_off_during_a_load_answers_large_ranges_that_the_load_leaves_alone` is new.

**A regression.** An independent test found that one client's range of 18 MB made a few of the others' small reads fail, since it used up the iteration's budget for replies.
They now wait for the next tick. `closed_region_refuses_beside_large_ranges.py` shows it.

**Cost.** A cache partition fetches only one such large answer at a time.

A replica that had not even reached the close cannot tell which items the load brings. Beside one that has opened, its shard is still refused whole.
