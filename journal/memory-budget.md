# One memory budget for each node

**Problem.** `--memory` covered only the caches. A leader needed up to 700 MiB more, and an operator had to guess how much. Direct I/O makes
that worse, because there is no page cache left to shrink: the first build with direct reads was killed for lack of memory within a minute.

**The budget.** A leader's setting now also covers RocksDB's indexes, filters and write buffers, and the buffer of recent changes. A small
leader serves the indexes first. Its cache of items comes last, because with clients that route, that cache answered 0.3% of the misses in
`make bench-disk`. With no setting, a node takes half of the least limit of the machine and of its control groups.

**The budget alone was not enough.** A leader set to 128 MiB still reached 555 MiB in a bulk load, and was killed. RocksDB's own counters
explained about 120 MiB. Our first guess was the queues of writes, but most of it was memory that had been freed and that the allocator had kept.

The table shows the leader in the first 15 to 18 s of `liana bench load --users 330000`, set to 96 or 128 MiB, one run each on a virtual machine of 8 cores.

| Allocator | Peak resident, MiB | Heap after the load, MiB |
|---|---|---|
| mimalloc, as it was | killed | |
| Returning memory after 10 ms, and not after 1 s | 422, and killed later in a whole load | |
| That, without huge pages | 337 and 437, in two builds | 252 |
| That, and collecting more often or reclaiming pages across threads | 431, 439 | 228, 253 |
| **jemalloc, with a background thread and a decay of 1 s** | 347 | **110** |
| The same with a decay of 100 ms | 336 | 100 |

No option made mimalloc give back what an idle leader no longer used. We believe that the pages belonged to threads that had gone to sleep, such
as RocksDB's compaction threads, but did not prove it. jemalloc's background thread does that work for them. The 140 MiB that it saves go to the
followers' caches in `make bench-disk`.

**What it costs.** mimalloc asked for huge pages, and jemalloc does not. On hits alone, over a cache of 600 MiB, three runs gave 244,000 to 302,000 renders/s
with jemalloc, and 210,000 to 310,000 with mimalloc, so the difference was within the noise. jemalloc with `MALLOC_CONF=thp:always` gave 343,000 to 402,000, but took
more memory and gained nothing on the disk job. Huge pages for the cache's segments alone are the next thing to try.

**What is left.** A bulk load still takes a leader about 280 MiB over its setting, and a follower up to 170 MiB, for writes in flight. Those queues are bounded,
but their bounds do not follow the setting. That killed the leader in one of seven loads of `make bench-disk`. The benchmark's loader had kept two seconds of writes
unanswered, and now keeps at most 32,768 for each region. Four loads then needed no retries, where there had been about 100,000, and were as fast. The leader's peak fell only from
360 to 385 MiB to about 340. Any other client can still fill those queues, so this is not the fix.
