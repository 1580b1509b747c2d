# Readers of the feed behind a congested connection were told that the stream could not be reached

**It is fixed**, in every format.

**How it showed.** While a leader's connection to a follower stayed congested, and heartbeats still arrived, reads of the feed got `UNAVAILABLE`.

**Cause.** The leader refused each page, and [a refusal names no reason](full-feed-queue-called-unavailable.md).

**Fix.** The request goes to the back of [its queue](../../core/leader/src/feed.rs), until the congestion ends or the request expires. It is dropped if the queue is half full, so that a stalled follower cannot fill it.

**Rejected.** To drop every such request would turn a moment's congestion into a wait of 2 s.

**Tests.** `a_reader_of_the_feed_is_told_of_a_congested_connection_as_a_load`, which failed without the fix. `a_page_is_sent_as_soon_as_its_connection_is_no_longer_congested` guards against that wait.

**Cost.** While a connection is congested, each flush passes over its waiting requests, of which a queue keeps at most 2,048. No message changes.

**Review.** Nothing was found by reading. Waiting requests stay in the bounded queue, are passed over for those of other followers, and expire 2.3 s after their follower last sent them, also if its connection has died.
Without the fix the story of the refusal fails. That of the prompt page passes, so it only guards against dropping the requests.
