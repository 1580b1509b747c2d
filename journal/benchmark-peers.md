# Giving Redis and PostgreSQL their best chance

A ratio against a badly used peer says nothing. These are the choices behind `make compare-job`. The numbers
are from single trial runs on a shared machine, and served only to choose.

**One driver.** Look-aside is a second target of `liana bench`, so it gets the same graph, traffic, search and
checks. Only the promises that it does not make (own writes, one version in a reply, no going back) are waived.
Its stale reads are counted as Liana's are. It is also a second, independent server for the checks, which have
found no wrong answer in it.

**Redis holds blobs**, not sorted sets: an object, or a list's version, count and 16 newest links. On one core,
blobs served 3.5 times the renders. Absence is cached. The client picks what it needs out of a blob, on CPU that is
not counted. Reads that go beyond the 16 links are put to PostgreSQL, and are not cached.

**Everything is batched.** All that a generator thread needs in half a millisecond is one `MGET` and one `MSET`
for each Redis, and one prepared, binary statement over arrays for each kind of miss. Few applications do as well.

**Eviction.** At 50,000 renders/s, `allkeys-lfu` hit 84.0% and used 2.95 cores; `allkeys-lru` hit 83.2% and used
3.06. So it is LFU. PostgreSQL took two thirds of that CPU, and the two Redis servers half a core each.

**The same means.** Both sides are pinned to the same cores, and keep one copy of the data, with fsync before each
acknowledgment. Redis gets the follower's memory, and `shared_buffers` the leader's. Both may use the page cache.
PostgreSQL's links are clustered by list and vacuumed after loading, which it does without fsync (12 s against 81).

**Our follower has a thread for each of those cores.** It first had one for each Redis, which is two. The highest rate was then
2.5 times look-aside's, with a third of the cores idle: one thread does all the misses, and its share of the hits besides. With four,
and [cheaper reads of the store](store-reads.md), it is 2.9 times, and still short of the aim of 3. More connections, to shorten the
wait behind another render's miss, did not lower the latency. In trials on a shared machine, the rate at which renders became late left every
thread under two thirds busy. So the limit seems to be waiting, not work: a miss passes through up to four threads, takes about
5 ms at that load, and holds up the replies behind it. We did not find which hand-over costs most.

## What the generator costs

The first profile gave 10.6 µs for a render, a third of it in the kernel, and 14% in cache misses on the two
tables of recent versions. With smaller tables, and a byte of each key in front of the shared one, it is 8.7 µs,
or 7.9 with fewer connections. The guess beforehand was 5. So a thread offers about 100,000 renders/s, and
`make bench` runs two for each region on a large machine.
