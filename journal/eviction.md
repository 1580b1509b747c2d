# What to evict

**Problem.** A hit costs about 0.3 µs, and a miss about 12 µs over both tiers. With caches of a quarter of the
data, 16% of reads missed, so misses were most of the cost of a render.

**First choice: S3-FIFO** (last in 8c8a267), picked from the literature before anything was measured. The guess was that
a probation queue would matter most, because of crawlers.

**Method.** One follower's reads and fill sizes were recorded under each workload (12,000 users, 10 million
reads), and replayed through models of each policy. The recorder and the models were thrown away. These are the
percentages of reads that found no entry, in the second half of each trace, with a cache of a quarter / a twentieth
of the data:

| Policy | feed | weak skew | moving hot set | crawler | mostly empty |
|---|---|---|---|---|---|
| LRU | 14.5 / 33.7 | 36.7 / 64.2 | 16.7 / 33.0 | 24.6 / 43.7 | 16.8 / 35.5 |
| CLOCK | 13.1 / 31.7 | 34.1 / 62.1 | 16.2 / 31.7 | 22.6 / 41.7 | 15.4 / 33.2 |
| S3-FIFO | 12.3 / 28.8 | 31.9 / 58.0 | 16.6 / 30.8 | 20.9 / 38.2 | 14.4 / 30.5 |
| S3-FIFO, where going round costs credit by size | 8.2 / 24.1 | 19.9 / 49.1 | 10.1 / 26.7 | 13.4 / 33.2 | 8.4 / 24.4 |
| **A CLOCK queue for each size, evicting by age × size** | 7.1 / 23.8 | 17.0 / 49.1 | 8.8 / 25.3 | 11.6 / 33.4 | 7.5 / 23.9 |

The guess was wrong. Size matters far more than resistance to scans, even under the crawler: an empty list takes
a fortieth of an object's room, and costs nearly as much to miss. Credit by size copied 8 entries for each miss,
to keep the small ones alive. Separate queues copy under 2, and need no probation and no ghosts, so the code shrank.

Weighing size to the power 1.2 missed a little less again (6.8 on the feed), but each miss was then 10% larger.
It was not taken.

**On real nodes**, five regions, 14 s after a cold start, followers' hits rose from 84.4% to 88.2%, and leaders'
from 19% to 27%. To see any workload's hit rates: `make bench WORKLOAD=crawler`.

**The leader's cache** sees only what followers lack. Once clients route, it hit 8% of the time: it kept each fill for
less long than the one follower that would ask again. Keeping one fill in four, and the rest only briefly, raised that
to 17% (one in eight: 16%), and from 26% to 31% without routing. That is a tenth fewer reads of the store; the gain in
CPU was too small to measure.

**The memory** is segments that are appended to, and freed whole. An allocation for each entry was never built:
the allocator would round a 250-byte object up to 320 bytes, which with its slot is more than Redis's 347.
