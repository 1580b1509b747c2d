# After a fallback, the feed lacked a connection's own write

**Who found it.** A reading of the proxy. The test then showed it on a follower's own port too.

**How it showed.** A connection wrote while its region's replica was behind, and the region was then cut off. `XRANGE` answered from that replica, without the write.

**The cause.** A follower took its source to have every write that it had acknowledged, which a fallback breaks. The proxy relied on [a read with `UPTO`](proxy-feed-lacks-own-write.md), which after a fallback binds only one item. It also ignored that read's error, and any write that was over five seconds old.

**The fix.** A session keeps the version of its last own write on each shard. A replica below it counts as not reached, unless it has passed a barrier. The proxy hands its client's versions over with `CLIENT WROTE`.

**The test.** `a_feed_that_lacks_a_connections_own_write_is_refused_to_that_connection_alone`.

**The cost.** Until the heal, that connection is refused the whole stream. Writes with `SESSION` do not count, so Liana's own clients are not affected.
