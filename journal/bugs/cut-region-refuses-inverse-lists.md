# A region that was cut off refused inverse lists and deep pages

It was found after [an earlier fix](cut-region-refuses-written-items.md).

**How it showed.** `cut_region_refuses_unchanged_inverses.py` and `cut_region_refuses_inverse_and_deep_lists.py`.

**The cause.** A reply names no version of the inverse list, so the shard's watermark stood for it, even if the list had never changed. And a written list could be answered only from its cached first page.

**The fix.** The follower [remembers](../../core/follower/src/fallback/kept_items.rs) the true version of each list that it fetches for a write, and the changes that the stream then brings. After a fallback it asks the older replica for a
few more links than the client wants, and [applies those changes](../../core/follower/src/fallback/patched_queries.rs). That works at any depth, and after an eviction. An inverse list of another partition is now fetched before the write too.

Fetching each written list whole would have been simpler. But it would send up to 256 KiB across regions for each list, and would still refuse long lists and evicted ones.

**The tests.** The stories `after_a_fallback_an_evicted_inverse_list_is_answered_as_the_writers_delete_left_it` and `after_a_fallback_a_written_list_is_answered_at_any_depth_even_if_it_was_evicted` failed without the fix.
A unit test compares 12,000 patched answers with the newer list's own.

**The cost.** Up to 16 MiB for each follower, only while its region's replica is behind. A list is still refused if a change to it was missed, or if its changes were merged because it is hot, or if the answer takes several pages.
