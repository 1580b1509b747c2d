# Small writes were refused after a connection's large merges

**It is fixed.**

**How it shows.** In [the check of the promises](../../testing/promises/PROMISES.md), profile `heavy`, a connection had the answers to its merges into a large object, and then pipelined 300 puts of a small one on that shard.
They were answered in groups of 2, 3, 5, 8, 12 and so on, a round trip apart, and those that were left after about 3 s got `OVERLOADED`. Nothing had failed. If the shard is just then being handed over, they get `UNAVAILABLE`.
In `writes/throttle_outlasts_large_merges.py`, with round trips of 280 ms and no other client, 246 of 300 puts were refused, and none before the merges. The merges themselves are refused too, beyond about a dozen.

**Cause.** A shard turns costly writes away, and the follower then [throttles](../../core/follower/src/writes/throttle.rs) all of the connection's writes to that shard. The rate is meant to grow by half in each tick.
But an item's held writes are [released](../../core/follower/src/writes/order.rs) only when it has none in flight, so for one item the rate is reached, and grows, only once in each round trip. From the lowest rate, 300 writes take about a dozen of those.

**Fix.** Held writes now join their item's writes in flight in every tick, unless one of those has been refused or is overdue. So the rate grows as it was meant to.
For the merges themselves, each refusal costs a round trip or two. They are now resent at half of what fitted into the entry, and try a higher rate only after five round trips.

**Failed attempt.** At first, writes joined a flight even if it was overdue. Most of a throttled pipeline was then sent to a dead primary, and `a_throttled_connections_writes_keep_their_order_while_its_queue_cannot_send` failed.

**Test.** The story `neither_merges_into_a_large_object_nor_the_writes_after_them_are_shed`, which failed without the fix.

**Cost.** A distant connection gets more merges done. Each write that is sent is counted in a table. A throttled connection is still held to as few as 20 large merges a second, and is shed beyond that.
