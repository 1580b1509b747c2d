# Readers of the feed on a saturated disk were told that the stream could not be reached

**It is fixed.**

**How it showed.** Five consumers [asked for all that a slow disk could read](slow-feed-pages-never-arrive.md), and a third of their reads got `UNAVAILABLE`, in a healthy cluster.

**Cause.** A command that got no page had only one error.

**Fix.** It gets `OVERLOADED` if [a stream's source](../../core/follower/src/feed/stream.rs) still sends heartbeats, and has had the request for over half of the command's time without refusing it. A miss is judged in much the same way.

**Test.** The story `a_reader_of_the_feed_is_told_of_a_saturated_disk_as_a_load_and_of_a_partition_as_an_outage`, which failed without the fix.

**Cost.** None.

On a busy machine, the three consumers of `slow_pages_never_reach_a_consumer.py` also saturated the disk in some runs, both before this fix and after it. Only the error has changed.

**Review.** The answer was the same with up to six workers, since a command runs in its first stream's partition. [A full queue still caused `UNAVAILABLE`](full-feed-queue-called-unavailable.md).
So did [a congested connection](congested-feed-called-unavailable.md).
