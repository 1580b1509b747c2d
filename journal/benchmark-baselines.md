# Making the comparison with Redis and PostgreSQL fair

A ratio against a badly configured baseline means nothing. This entry records the choices behind `make compare-look-aside`, whose baseline is Redis as a look-aside cache over PostgreSQL. The numbers are from single trial runs on a shared machine, and we used them only to make those choices.

## How the baseline is set up

**Both systems have the same driver.** The look-aside system is a second target of `liana bench`, so it gets the same graph, traffic, search for the highest rate, and checks. We waive only the promises that it does not make: seeing your own writes, one version in a reply, and no going back.
Its stale reads are counted in the same way as Liana's. It also serves as a second, independent server on which to try the checks, and they have found no wrong answer in it.

**Redis holds blobs**, and not sorted sets. A blob is an object, or a list's version, count and 16 newest links. On one core, blobs served 3.5 times as many renders. The absence of an item is cached too. The client picks what it needs out of a blob, and that CPU is
not counted. Reads that go beyond the 16 links are sent to PostgreSQL, and are not cached.

**Everything is batched.** All the reads that a load generator thread makes in half a millisecond become one `MGET` and one `MSET` for each Redis, and one prepared, binary statement over arrays for each kind of miss. Few applications batch so well.

**Redis evicts by LFU.** At 50,000 renders/s, `allkeys-lfu` hit 84.0% and used 2.95 cores, while `allkeys-lru` hit 83.2% and used 3.06. PostgreSQL took two thirds of that CPU, and the two Redis servers took half a core each.

**Both systems get the same resources.** Both are pinned to the same cores, and keep one copy of the data, with an fsync before each acknowledgment. Redis gets as much memory as the followers, and `shared_buffers` gets as much as the leader. Both may use the page cache.
PostgreSQL's links are clustered by list and vacuumed after loading. It loads without fsync, which takes 12 s against 81.

## How many followers Liana gets

Liana has as many followers as Redis has servers, which is two, and they share the memory in the same way. It took us four attempts to get there. The rates are the highest on four cores. The last three are single runs on one machine, where the look-aside system reached 66,000 renders a second.

| | Against the look-aside system | What we saw |
|---|---|---|
| One follower with two threads | 2.5 times | A third of the cores were idle. |
| With four threads, and [cheaper reads of the store](store-reads.md) | 2.9 times | Renders became late with every thread under two thirds busy. We blamed hits that wait behind misses. |
| With [tickets](tickets.md) | 2.95 times: 195,000 | So that was a wrong guess. Two workers were 70% busy, and another 5%, since connections are assigned round-robin, whatever traffic they carry. |
| Moving connections to idle workers (fc363eb) | no gain: under too much load 187,000 to 203,000 were served, against 206,000 to 211,000 | Another wrong guess. Removed. |
| Two followers with two threads each, and clients that route | 3.7 times: 247,000 | The cores were 88% busy. |

The likely limit of a single follower was its lock. All of its threads waited while fills entered the cache, and here 9% of reads miss. So more threads helped with hits, but misses needed more processes. We [later partitioned the follower's cache](follower-partitions.md).

## What the load generator costs

The load generator's first profile showed 10.6 µs for a render. A third of that was in the kernel, and 14% was processor cache misses on its two tables of recent versions. We made the tables smaller, and put an array with one byte of each key in front of the shared table. A render then took 8.7 µs,
or 7.9 with fewer connections. Our guess beforehand had been 5. So one thread offers about 100,000 renders/s, and `make bench` runs two threads for each region on a large machine.
