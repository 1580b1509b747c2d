# What waking threads costs the feed benchmark

## The problem

After [we removed the sleeps](batching-by-load.md) and gave the store its pool of reader threads, `make bench` gave 0.77 times as many renders for each core as 6fd6d29.
We believed that the cause was the 24 tables at level 0, since a flat profile showed nine times as much time in Bloom filters. That guess was mostly wrong.

## How we measured

Runs on one virtual machine differed by a fifth from one minute to the next. So most figures here come from two regions that ran at the same moment on 8 cores. Each region had a leader and two followers, with 109 MiB and one thread for each node (`liana bench run --users 48000 --route`). The figures are µs of CPU for a render.

We first wasted two series of runs. In one, a single load generator thread could not offer the rate. In the other, a build without link-time optimisation made the follower look a tenth worse.

## The reader threads

A profile with call stacks showed what the flat profile had hidden. A quarter of the readers' time was spent in the channel from which they took their batches, which spins, yields and then parks the thread. The channel also handed batches to the six readers in rotation, so each ran with cold processor caches.
Six readers are needed to keep a disk busy, but one is enough for the page cache.

| At 50,000 renders/s, with a write for every 100 reads | Readers |
|---|---|
| A channel and six readers | 9.6, 9.8 |
| One reader, with batches of 256, which no disk could use | 7.5 |
| The same with `MultiGet` | 7.4 |
| **A pool that wakes a reader only if none is runnable** (891dd78) | 7.4, 7.3 |

The [pool](../server/node/src/disk/reader_pool.rs) must be told when a reader is waiting for the disk. Every read already passes through our own file system, which first tries a non-blocking read, so the pool knows that exactly.
The alternative was a timer that wakes a second reader after 200 µs, but it would have left a batch stranded whenever no later batch came.

## The tables at level 0

| At the same rate | Readers | Compaction | Sum |
|---|---|---|---|
| Up to 8 tables | 7.3 | 0.3 | 7.6 |
| Up to 6 tables, over a level of 128 MiB | 7.7 | 1.2 | 8.9 |
| Up to 4 tables, over levels of 48 MiB and more, four times apart | 8.0 | 1.6 | 9.6 |
| Up to 3 tables, with write buffers of 32 MiB | 7.5 | 1.4 | 8.8 |

At that rate of writes, tables never piled up at level 0, and a lower limit only added compaction. At twice the rate they did pile up, so we built size-tiered merges within level 0 (e0eefea, since removed).

| At 60,000 renders/s and 10,000 writes/s, three pairs | Readers | Compaction and merges | All three nodes |
|---|---|---|---|
| **Up to 24 tables** | 7.1, 6.5, 7.0 | 0.3, 0.4, 0.4 | 32.7, 30.9, 32.4 |
| Merges of four or more new tables | 6.0, 5.5, 6.0 | 0.9, 0.8, 1.1 | 32.1, 30.5, 32.2 |

The merges gained 1% to 2%, and those runs ended before the merged tables had to be compacted out of level 0. That gain did not justify another path into RocksDB with unsafe code.
Universal compaction gained about as much, and has [other drawbacks](write-volume.md).

## The followers

A follower used a quarter more CPU than at 6fd6d29, although a hit took about the same number of instructions. It woke 6,700 times a second, where the old sleeps had allowed 2,000. The largest line in its profile was a prefetch instruction that waited for the page tables.

| Three regions, one with 80,000 renders/s; alternating runs | Followers' CPU, as a multiple of the sync thread's¹ | Median render, ms |
|---|---|---|
| No spacing | 52, 51 | 5.2, 4.0 |
| Iterations 0.5 ms apart | 50 | 6.7 |
| **Iterations 1 ms apart** | 47, 49 | 8.8, 7.3 |
| Iterations 2 ms apart | 45 | 11.5 |

¹ The sync thread did the same work in every run, so it measures the machine's speed at the time.

A follower [spaces its iterations](../server/node/src/follower/interrupt_moderation.rs) only above 300,000 hits a second for each thread, and only if most misses use tickets. A lightly loaded follower never waits. The cost is that a closed loop with tickets and few requests in flight cannot go much beyond that rate.
Spacing the leader's iterations as well gained nothing that we could see.

Huge pages saved 3% to 4% of all CPU, but took a tenth more memory in a follower and a third more in a leader. A follower now uses them when its memory limit leaves room.
A separate mapping for the cache's segments would waste less, but the cache could then not return memory without unsafe code.

## The result

On 32 idle cores, three alternating runs gave 42,773, 44,052 and 46,212 renders/s/core with these changes, against 48,069, 46,095 and 53,292 for 6fd6d29. That is **0.92** times the old figure, with two thirds of the memory.

The remaining gap has no single cause. The leader's cache of items is a quarter of its old size, since the memory setting now covers RocksDB too, and it answers 2% of misses where it used to answer 19%.
The highest rate was 0.85 times the old one, but the load generator limits that rate. The load generator uses a fifth more CPU, partly because it now hedges, and its threads were saturated in nearly every trial that failed.

## Measured again, after the load generator came to behave like the client

The same series at 35ca504 gave **0.82** times version 1 for each core, and 0.80 times its highest rate ([the runs](earlier-figures.md#before-the-change-feed)). Since the 0.92, the load generator had lost its
batches of 0.5 ms, the follower had gained time slices, and all the code had been rewritten for readability. We suspected each of those, and ran the three servers side by side on one virtual machine of 8 cores.
Each had three regions and one thread for each node, and took 90,000 renders a second in one region, alternately.

| µs for a render | Followers | The region's leader | The other two leaders |
|---|---|---|---|
| Version 1, with a write for every 100 reads | 6.3, 6.1, 6.2 | 5.4, 7.9, 5.2 | 5.2, 7.9, 5.3 |
| ed2add3, before those changes | 6.2, 6.3, 6.2 | 5.8, 6.0, 5.6 | 5.8, 5.8, 5.6 |
| acfaac8, after them | 6.2, 6.1, 6.0 | 5.7, 5.8, 5.6 | 5.7, 5.6, 5.5 |

With the usual write for every 500 reads, the old and new servers and the old and new load generators were also within 8% of each other in all four pairings, in no consistent order.
So our suspicion was wrong: none of the changes costs CPU at an equal rate, and there the server is within about 5% of version 1. The rest of the gap appears only at the highest rate on 32 cores. A lower highest rate
means smaller batches, which explains some of it, but we have not found why that rate is lower.
