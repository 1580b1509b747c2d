# A region that was cut off refused unchanged lists, and refused HTTP all that its follower had written

**How it showed.** After a fallback, a connection was refused 50 of 50 lists in which its deletes had found nothing. New HTTP connections were refused 50 of 50 objects that another client had written.

**The cause.** A write recorded the shard's watermark for each of its items, whether or not they changed. And a follower did not cache what it wrote, so it had no answer that was new enough.

**The fix.** [A write records](../../core/follower/src/fallback/written_items.rs) the version that its reply names. While its stream is remote, a follower fetches each item just before it writes it, so the change reaches the cache before the
acknowledgment. A new object, a block's items, and an inverse list of another partition are fetched after the commit. An object that the follower deleted is answered as absent.

**The tests.** The story `after_a_fallback_a_writer_is_answered_what_it_deleted_added_or_left_unchanged`, and `cut_region_refuses_unchanged_items.py`. A story and a process test that expected the refusal now expect the written value.

**The cost.** Up to two fetches for each written item that is not cached, only while the stream is remote. An item is still refused if the partition came within a round trip of a late fetch.

**Review.** In five runs on real processes, a reviewer sent 500 random commands through a follower that streamed from another region: writes with and without `ONCE`, retypes, blocks that delete and create one object, and writes from elsewhere.
The region was then cut off, and every item was read on each connection, and every object over HTTP. With one partition and with several, and with caches of 32 KiB and 64 MiB, no answer was wrong or older than its reader had written or seen.
About 5% of the lists and a fifth of the objects were refused. In the three runs that recorded it, nearly all of those objects were absent by then.

**Found later.**

- [After a heal, a patched answer could lack its reader's own write](patched-answer-lacks-own-write.md)
- [A region that was cut off refused the items of its clients' blocks](cut-region-refuses-items-of-blocks.md)
- [A region that was cut off refused written objects that it had evicted](cut-region-refuses-evicted-objects.md)
- [A region that was cut off refused inverse lists and deep pages](cut-region-refuses-inverse-lists.md)
