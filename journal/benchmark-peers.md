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
acknowledgment. Redis gets the followers' memory, and `shared_buffers` the leader's. Both may use the page cache.
PostgreSQL's links are clustered by list and vacuumed after loading, which it does without fsync (12 s against 81).

**Liana has as many followers as Redis has servers**, which is two, and they share the memory in the same way. It took four tries to
get there. Rates are the highest on four cores; the last three are single runs on one machine, where look-aside reached 66,000.

| | Against look-aside | What we saw |
|---|---|---|
| One follower with two threads | 2.5 times | A third of the cores were idle. |
| With four, and [cheaper reads of the store](store-reads.md) | 2.9 times | Renders became late with every thread under two thirds busy. We blamed hits that wait behind misses. |
| With [tickets](tickets.md) | 2.95 times: 195,000 | So that was a wrong guess. Two workers were 70% busy, and another 5%, since connections are dealt in turn whatever they carry. |
| Moving connections to idle workers (fc363eb) | no gain: under too much load 187,000 to 203,000 were served, against 206,000 to 211,000 | Another wrong guess. Removed. |
| Two followers with two threads each, and clients that route | 3.7 times: 247,000 | The cores were 88% busy. |

The likely limit of one follower is its lock: all of its threads wait while fills enter the cache, and here 9% of reads miss. Threads scale
for hits, and processes for misses.

## What the generator costs

The first profile gave 10.6 µs for a render, a third of it in the kernel, and 14% in cache misses on the two
tables of recent versions. With smaller tables, and a byte of each key in front of the shared one, it is 8.7 µs,
or 7.9 with fewer connections. The guess beforehand was 5. So a thread offers about 100,000 renders/s, and
`make bench` runs two for each region on a large machine.
