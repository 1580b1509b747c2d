# What a stock cluster client costs the servers

## The problem

A *stock* client is an unmodified Redis Cluster client library. Such a library, with one request at a time on each connection, cost the servers 130 to 270 µs for a render, and the feed benchmark costs about 22.
Our [first measurements](redis-cluster.md#what-such-a-client-costs) were made on a busy machine, where most runs were late.

## How we measured

All figures here are from idle virtual machines of 8 cores, with the servers and the load generators on separate cores, and without link-time optimization.
One machine's speed drifted by a third within minutes. So we ran two clusters side by side where we could, and otherwise used the followers' CPU as the reference for the leader's.

## Where the time goes

Most of the gap comes from the rate, and not from the client. In [the benchmark](../docs/benchmarks.md#a-stock-cluster-client), our own client also costs about 300 µs at 8,000 renders a second,
because nearly every packet wakes a thread whose processor caches are cold. The clients differ only as the load grows. Ours then puts many users' reads in one packet, and a stock client cannot.

One region at 10,000 renders a second, with a write for every 100 reads, cost 170 µs for a render (`perf record -g`):

| | µs for a render |
|---|---|
| Followers: sending replies, of which 23 µs is the kernel delivering them over loopback | 42 |
| Followers: `epoll_wait`, sleeping and waking | 17 |
| Followers: receiving | 6 |
| Followers: the rest, nearly all of it our own code, in which no function has over 3 µs | 39 |
| Leader: the network thread, which also runs the worker | 24 |
| Leader: the threads that read the store | 22 |
| Leader: the thread that calls fsync | 20 |

A render is about seven commands. At 6,000 renders a second, a follower made one `recv`, one `send` and 0.4 calls of `epoll_wait` for each command, and slept once in four or five commands. No call is wasted.

## What we tried

The first two were trial builds, with one run each in one region. The figures are at 20,000 renders a second.

| | Followers, µs | Leader, µs | p99, ms |
|---|---|---|---|
| Unchanged | 67 | 38 | 2.8 |
| A follower's iterations at least 250 µs apart | 68 | 34 | 4.2 |
| A follower holds misses and writes for up to 2 ms | 75 | 28 | 5.9 |

**Spacing the iterations** saved nothing that we could measure. We had expected it to remove most of the cost of waking, but the timer wakes the thread too.

**Holding misses**, in order to send them in batches, saves up to a third of the leader's CPU, which is about a tenth of the total. But it doubles the p99, and it slows every client that waits for its replies before it goes on.
A follower [cannot tell](batching-by-load.md) those clients from a pool that serves many users. The gain also vanishes at the highest rate, where batches form by themselves.

**Reading the store on the leader's network thread** (c2d73e9, removed in 799006f) saves the wake-up of a disk-reading thread for each miss. A network thread that had just slept ran small batches itself. If a read was about to
wait for the disk, a standby thread took over the sockets, as in the Leader/Followers pattern for thread pools (which has nothing to do with Liana's tiers).

| Side by side, three pairs each | Before | With it |
|---|---|---|
| The leader's CPU as a share of the followers', at 1,600 renders/s | 0.52, 0.53, 0.54 | 0.49, 0.49, 0.50 |
| The same at 6,400 renders/s | 0.44, 0.42, 0.41 | 0.41, 0.40, 0.37 |
| The same with our own client at 25,000 renders/s | 0.86, 0.86, 0.85 | 0.85, 0.84, 0.88 |

That is about 2% of the servers' CPU. In `make measure-miss`, eight blocking clients were 4% to 11% slower in five pairs of six, perhaps because reads no longer overlapped with the sockets' work.
Requiring a longer sleep first did not remove that loss. So we removed the change, which was 300 lines of concurrent code. Its test remains: a miss that waits for a slow disk holds up no other miss.

## Compared with the older build that slept (6fd6d29)

That commit, version 1, slept between the iterations of its event loops. It also does not speak Redis Cluster, so a patched load generator divided the slots between its followers. It ran beside 812c4c0, with three regions each, of which one had the load.

| µs for a render in that region, three pairs | 6fd6d29 | 812c4c0 | p99 of each, ms |
|---|---|---|---|
| 1,600 renders/s | 295, 272, 292 | 315, 302, 299 | 17 to 19, and 2 to 5 |
| 6,400 renders/s | 161, 166, 163 | 204, 170, 168 | 19 to 20, and 4 to 6 |

In four earlier pairs, while the caches were still filling, the newer build cost 1.3 to 1.4 times as much. So the sleeps did save CPU, most of all when misses were many, and they cost about 15 ms at the p99.

## The result

**The cost was not cut.** What remains is the kernel's work for each packet, and the client decides the number of packets. An application that needs more renders for each core should use one of our clients.
