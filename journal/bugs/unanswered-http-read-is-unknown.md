# A stopping follower answered HTTP reads with UNKNOWN

**How it showed.** During a graceful stop, some reads got 504 `UNKNOWN` and the advice to send a write again.

**Cause.** The HTTP gateway gave one error for every command whose connection to the follower closed before the reply.

**Fix.** The gateway knows whether a command may write. One that cannot gets `UNAVAILABLE`: those of `GET` requests, batches of reads, reads of the feed, and the console's queries.

**Test.** `an_unanswered_read_is_unavailable_and_only_an_unanswered_write_is_unknown`.

**Cost.** None.

**Review.** An independent reviewer checked that each caller of `Follower::read` only reads, so no write can be told `UNAVAILABLE` by this change.
