# A region that was cut off refused unchanged lists, and refused HTTP all that its follower had written

**How it showed.** After a fallback, a connection was refused 50 of 50 lists in which its deletes had found nothing. New HTTP connections were refused 50 of 50 objects that another client had written.

**The cause.** A write recorded the shard's watermark for each of its items, whether or not they changed. And a follower did not cache what it wrote, so it had no answer that was new enough.

**The fix.** [A write records](../core/follower/src/writes/written_items.rs) the version that its reply names. While its stream is remote, a follower fetches each item just before it writes it, so the change reaches the cache before the
acknowledgment. A new object, a block's items, and an inverse list of another partition are fetched after the commit. An object that the follower deleted is answered as absent.

**The tests.** The story `after_a_fallback_a_writer_is_answered_what_it_deleted_added_or_left_unchanged`, and `cut_region_refuses_unchanged_items.py`. A story and a process test that expected the refusal now expect the written value.

**The cost.** Up to two fetches for each written item that is not cached, only while the stream is remote. An item is still refused if the partition came within a round trip of a late fetch.

**Review.** In five runs on real processes, a reviewer sent 500 random commands through a follower that streamed from another region: writes with and without `ONCE`, retypes, blocks that delete and create one object, and writes from elsewhere.
The region was then cut off, and every item was read on each connection, and every object over HTTP. With one partition and with several, and with caches of 32 KiB and 64 MiB, no answer was wrong or older than its reader had written or seen.
About 5% of the lists and a fifth of the objects were refused. In the three runs that recorded it, nearly all of those objects were absent by then.

## Inverse lists and deep pages

**How it showed.** `cut_region_refuses_unchanged_inverses.py` and `cut_region_refuses_inverse_and_deep_lists.py`.

**The cause.** A reply names no version of the inverse list, so the shard's watermark stood for it, even if the list had never changed. And a written list could be answered only from its cached first page.

**The fix.** The follower [remembers](../core/follower/src/writes/kept_items.rs) the true version of each list that it fetches for a write, and the changes that the stream then brings. After a fallback it asks the older replica for a
few more links than the client wants, and [applies those changes](../core/follower/src/reads/patched_queries.rs). That works at any depth, and after an eviction. An inverse list of another partition is now fetched before the write too.

Fetching each written list whole would have been simpler. But it would send up to 256 KiB across regions for each list, and would still refuse long lists and evicted ones.

**The tests.** The stories `after_a_fallback_an_evicted_inverse_list_is_answered_as_the_writers_delete_left_it` and `after_a_fallback_a_written_list_is_answered_at_any_depth_even_if_it_was_evicted` failed without the fix.
A unit test compares 12,000 patched answers with the newer list's own.

**The cost.** Up to 16 MiB for each follower, only while its region's replica is behind. A list is still refused if a change to it was missed, or if its changes were merged because it is hot, or if the answer takes several pages.

## Evicted objects

**How it showed.** In `cut_region_refuses_http_after_others_writes.py`, new HTTP connections were refused 40 of 40 objects that their follower had written and then evicted.

**The fix.** An HTTP read must see all that its follower has acknowledged, so the older copy is no answer. The same 16 MiB now also keep the newest state of each written object.

**The test.** The story `after_a_fallback_an_evicted_object_is_answered_as_it_was_written_and_never_older`, which failed without the fix.

**The cost.** One copy of each object that is written while the stream is remote. Once the 16 MiB are full, evicted items are refused as before.

## Blocks

**How it showed.** In `cut_region_refuses_http_after_others_blocks.py`, new HTTP connections were refused the lists that another client had changed in a block, and that the follower had then evicted.

**The cause.** A block's items were fetched only after its commit, so the stream never brought the block's own changes, and there was nothing to apply to the older replica's answer.

**The fix.** They are fetched before the block is sent, as any other write's are.

**The tests.** The story `after_a_fallback_the_evicted_lists_of_a_block_are_answered` failed without the fix. `after_a_fallback_a_cached_entry_answers_those_who_saw_it_and_nobody_who_saw_newer` used a block to get a write whose fetch is lost, and now uses a slow disk.

**The cost.** While the stream is remote, the fetches come before the block on its connection, and are made even if the block is then refused. The change is still missed if the leader takes longer to read the list than to commit the block.

## Review of the kept items

**A patched answer could lack the reader's own write.** It counted as being of the watermark at which it arrived, but a leader's answer may be as old as its query. If the region caught up meanwhile, the follower forgot the kept changes, and
passed the old list off as new. That broke promises 2 and 8. The query now remembers the version that it must reach, and is sent again if the answer falls short and the watermark has passed that version.

The story `an_answer_that_was_to_be_patched_is_not_taken_for_a_new_one_after_a_heal` failed without that, and so did `random_reads_after_random_writes_and_a_fallback_are_exact`. The latter makes random adds, deletes, retypes and blocks, with
small caches and hot lists, and has the simulator's model judge every kind of query through two fallbacks and heals. In 150 runs, 17,149 reads of a region that was cut off were exact, and 851 were refused.
