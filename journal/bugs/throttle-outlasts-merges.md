# Small writes are refused after a connection's large merges

**Status: open.** It is a refusal, and a2adec98 has it too.

**How it shows.** In [the check of the promises](../../testing/promises/PROMISES.md), profile `heavy`, a connection had the answers to its merges into a large object, and then pipelined 300 puts of a small one on that shard.
They were answered in groups of 2, 3, 5, 8, 12 and so on, a round trip apart, and those that were left after about 3 s got `OVERLOADED`. Nothing had failed. If the shard is just then being handed over, they get `UNAVAILABLE`.
In `writes/throttle_outlasts_large_merges.py`, with round trips of 280 ms and no other client, 246 of 300 puts were refused, and none before the merges. The merges themselves are refused too, beyond about a dozen.

**Cause.** A shard turns costly writes away, and the follower then [throttles](../../core/follower/src/writes/throttle.rs) all of the connection's writes to that shard. The rate is meant to grow by half in each tick.
But an item's held writes are [released](../../core/follower/src/writes/order.rs) only when it has none in flight, so for one item the rate is reached, and grows, only once in each round trip. From the lowest rate, 300 writes take about a dozen of those.

**Still to try.** Neither of these has been tried. The throttle guards a leader against floods of merges, so each needs that flood to be run again.

- End the throttle when the connection has no write left for the shard. A client can get as much by reconnecting. It would not help writes that are pipelined right behind the merges.
- Let the rate grow in every tick in which the connection has held writes and no refusal.

Until then, send large merges on a connection of their own.
