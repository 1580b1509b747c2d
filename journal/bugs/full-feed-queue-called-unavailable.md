# Readers of the feed behind a leader's full queue were told that the stream could not be reached

**It is fixed**, in every format.

**How it showed.** With over 4,096 requests for pages waiting for one slow disk, further reads got `UNAVAILABLE`, in a healthy cluster.

**Cause.** The leader refused them, and a refusal names no reason. A follower says `OVERLOADED` only of [a request that has waited and has not been refused](busy-feed-called-unavailable.md).

**Fix.** [A full queue](../../core/leader/src/feed.rs) drops the request, as if it had been lost. A repeated request that is in the queue already keeps its place.

**Test.** The story `a_reader_of_the_feed_is_told_of_a_leaders_full_queue_as_a_load`, which failed without the fix.

**Cost.** A request that meets a full queue is repeated after 2 s, and no longer after 50 ms. No message changes.

**Review.** A repeated request still renews its place in a full queue, and an expired one makes room. [A congested connection](congested-feed-called-unavailable.md) had the same bug.
