# What waking a thread costs the main job

**Problem.** After [the sleeps were removed](batching-by-load.md) and the store gained its readers, `make bench` gave 0.77 times the renders for each core of 6fd6d29.
We believed that the cause was the 24 tables at level 0, since a flat profile showed nine times the time in Bloom filters. That guess was mostly wrong.

**Method.** Runs on one virtual machine differed by a fifth from one minute to the next. So most figures here come from two regions that ran at the same moment on
8 cores, each with a leader, two followers, 109 MiB for each node and one thread (`liana bench run --users 48000 --route`). They are µs of CPU for a render.
Two series were wasted first: one generator thread could not offer the rate, and a build without link-time optimisation made the follower look a tenth worse.

## The readers

A profile with call stacks showed what the flat one had hidden. A quarter of the readers' time was in the channel from which they took their batches: it spins, yields and
then parks. It also hands batches to the six readers in rotation, so each ran with cold caches. Six are needed for a disk, and one is enough for the page cache.

| At 50,000 renders/s, with a write for every 100 reads | Readers |
|---|---|
| A channel and six readers | 9.6, 9.8 |
| One reader, with batches of 256, which no disk could use | 7.5 |
| The same with `MultiGet` | 7.4 |
| **A pool that wakes a reader only if none is runnable** (891dd78) | 7.4, 7.3 |

The [pool](../server/node/src/disk/reader_pool.rs) must be told when a reader waits for the disk. Every read already passes through our own file system, which first tries
a read that cannot block, so that is exact. A timer that woke a second reader after 200 µs would have left a batch stranded whenever no later one came.

## Level 0

| At the same rate | Readers | Compaction | Sum |
|---|---|---|---|
| Up to 8 tables | 7.3 | 0.3 | 7.6 |
| Up to 6, over a level of 128 MiB | 7.7 | 1.2 | 8.9 |
| Up to 4, over levels of 48 MiB and more, four times apart | 8.0 | 1.6 | 9.6 |
| Up to 3, with write buffers of 32 MiB | 7.5 | 1.4 | 8.8 |

At that rate of writes, level 0 never piled up. At twice the rate it did, and we built size-tiered merges within level 0 (e0eefea, since removed).

| At 60,000 renders/s and 10,000 writes/s, three pairs | Readers | Compaction and merges | All three nodes |
|---|---|---|---|
| **Up to 24 tables** | 7.1, 6.5, 7.0 | 0.3, 0.4, 0.4 | 32.7, 30.9, 32.4 |
| Merges of four or more new tables | 6.0, 5.5, 6.0 | 0.9, 0.8, 1.1 | 32.1, 30.5, 32.2 |

The merges gained 1% to 2%, and those runs ended before they had paid for a compaction of level 0. That did not justify another path through RocksDB with unsafe code.
Universal compaction gained about as much, and has [other faults](write-volume.md).

## The followers

A follower was a quarter dearer than at 6fd6d29, with about the same instructions for a hit. It woke 6,700 times a second, where the old rests allowed 2,000. The profile's
largest line was a prefetch instruction that waited for the page tables.

| Three regions, one with 80,000 renders/s; runs in turn | Followers' CPU, as a multiple of the sync thread's¹ | Median render, ms |
|---|---|---|
| No spacing | 52, 51 | 5.2, 4.0 |
| Turns 0.5 ms apart | 50 | 6.7 |
| **Turns 1 ms apart** | 47, 49 | 8.8, 7.3 |
| Turns 2 ms apart | 45 | 11.5 |

¹ That thread did the same work in every run, so it measures the machine's speed at the time.

[Spacing](../server/node/src/follower/turn_spacing.rs) applies only above 300,000 hits a second for each thread, and only where most misses take tickets. A lightly loaded follower
never waits. The price is that a closed loop with tickets and few requests in flight stops at about that rate. Spacing the leader's turns as well gained nothing that we could see.

Huge pages saved 3% to 4% of all CPU, for a tenth more memory in a follower and a third more in a leader. A follower now has them when its limit leaves room.
A mapping for the cache's segments alone would waste less, but the cache could then not give memory back without unsafe code.

## The result

On 32 idle cores, three runs of each in turn gave 42,773, 44,052 and 46,212 renders/s/core with these changes, against 48,069, 46,095 and 53,292 for 6fd6d29: **0.92** times, with two thirds of the memory.
What is left is spread thinly. The leader's cache of items is a quarter of its old size, since the setting now covers RocksDB too, and it answers 2% of misses where it answered 19%.
The highest rate was 0.85 times the old one, and the load generator limits it: the generator is a fifth dearer, partly because it now hedges, and its threads were full in nearly every trial that failed.
