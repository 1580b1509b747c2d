# Choosing what to evict from a cache

## The problem

A hit costs about 0.3 µs, and a miss costs about 12 µs in the follower and the leader together. With caches that held a quarter of the data, 16% of reads missed, so misses were most of the cost of a render.

Our first policy was **S3-FIFO** (last in 8c8a267), which we picked from the literature before we had measured anything. We guessed that its probation queue would matter most, because of crawlers.

## Comparing policies

We recorded one follower's reads and the sizes of its fills under each workload (12,000 users, 10 million reads), and replayed them through a model of each policy. We did not keep the recorder or the models. The table gives the
percentage of reads that found no entry, in the second half of each trace. Each cell has the figure for a cache of a quarter of the data, and then for a cache of a twentieth.

| Policy | feed | weak skew | moving hot set | crawler | mostly empty |
|---|---|---|---|---|---|
| LRU | 14.5 / 33.7 | 36.7 / 64.2 | 16.7 / 33.0 | 24.6 / 43.7 | 16.8 / 35.5 |
| CLOCK | 13.1 / 31.7 | 34.1 / 62.1 | 16.2 / 31.7 | 22.6 / 41.7 | 15.4 / 33.2 |
| S3-FIFO | 12.3 / 28.8 | 31.9 / 58.0 | 16.6 / 30.8 | 20.9 / 38.2 | 14.4 / 30.5 |
| S3-FIFO, where a larger entry spends more credit to be reinserted | 8.2 / 24.1 | 19.9 / 49.1 | 10.1 / 26.7 | 13.4 / 33.2 | 8.4 / 24.4 |
| **A CLOCK queue for each size, evicting by age × size** | 7.1 / 23.8 | 17.0 / 49.1 | 8.8 / 25.3 | 11.6 / 33.4 | 7.5 / 23.9 |

Our guess was wrong. An entry's size matters far more than resistance to scans, even under the crawler. An empty list takes a fortieth of the memory of an object, and a miss on it costs nearly as much.
The variant of S3-FIFO with credit copied 8 entries for each miss, in order to keep the small entries alive. Separate queues for each size copy under 2, and need no probation queue and no ghost entries, so the code shrank.

Raising the size to the power 1.2 gave slightly fewer misses again (6.8 on the feed), but each miss was then 10% larger. We did not take it.

**On real nodes** in five regions, 14 s after a cold start, the followers' hit rate rose from 84.4% to 88.2%, and the leaders' from 19% to 27%. To see any workload's hit rates, run for example `make bench WORKLOAD=crawler`.

## The leader's cache

A leader's cache sees only the reads that its followers miss. Once clients routed their reads, it hit only 8% of the time, because it kept each fill for less long than the one follower that would ask for it again. We made it keep one fill in four, and the rest only briefly. That raised its hit rate
to 17% (one in eight gave 16%), and from 26% to 31% without routing. The store gets a tenth fewer reads, but the gain in CPU was too small to measure.

## How the memory is laid out

Entries are appended to segments, and a segment is freed as a whole. We never built a cache with an allocation for each entry. The allocator would round a 250-byte object up to 320 bytes, which with its place in the index is more than the 347 that Redis needs.
