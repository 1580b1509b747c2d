# Making a read of the store cheaper

## The problem

With clients that do not route, a render causes 0.57 reads of the store, and those reads took half of a leader's CPU. In [earlier trials](pacing.md) we had changed RocksDB's settings one at a time on real nodes, and had seen only noise.

## How we measured

Two methods made small gains visible on a shared machine. First, a throwaway program loaded the benchmark's rows into several stores, and timed gets on each in turn. Then we ran two whole regions, old and new, *at the same moment*, so that the machine's other work slowed both alike.

| µs for a get, in the program | One at a time | Batched | Blocks not cached | Both |
|---|---|---|---|---|
| As it was: blocks of 4 KiB, partitioned indexes | 8.0 | 7.1 | 5.7 | 5.4 |
| No compression | 7.4 | 6.5 | 5.5 | 5.2 |
| Blocks of 2 KiB | 7.8 | 6.8 | 5.8 | 5.3 |
| Blocks of 1 KiB, and a denser index | 6.6 | 5.7 | 4.9 | 4.6 |
| Blocks of 1 KiB, whole indexes | 5.8 | 5.2 | 4.3 | 3.8 |

On a real leader a get costs about twice as much, since there are more levels and the processor's caches are cold. Over half of that time went to finding the partitions of indexes and filters, and not to reading the row.

## What we changed

- **Only one get in 16 puts its blocks in the block cache.** Two caches come before the store, so a block is seldom wanted twice. If no get cached its blocks, no partition of an index would be cached either.
- **Indexes and filters stay whole while they fit** in the block cache. When they do not fit, new files have partitioned ones again. Keeping them always whole would take memory in proportion to the data, about 1% of it. The indexes of files that were written whole stay in memory until those files are
  compacted, even if the node restarts with a smaller setting. [Summaries](table-summaries.md) have since replaced whole indexes.
- **The heads of lists are read 16 at a time**, and we use RocksDB's lock-free block cache.
- **Blocks are 2 KiB.** Smaller blocks are quicker still, but their index is larger, and real data would compress less well.

| µs for each render, side by side: 60,000 renders a second, 100 reads for each write | Before | After |
|---|---|---|
| The threads that read the store | 10.6 | 6.5 |
| The whole leader | 20.9, 20.6 | 16.4, 18.3 |

The leader's resident memory rose by about 50 MiB in that run. We did not look into the cause.

## Memory under a bulk load

Under a bulk load of large payloads, we found that most of the memory was not due to the allocator. Three leaders reached 628 to 690 MiB. With mimalloc returning pages at once they reached 552 to 599, and without huge pages 619 to 641. We took neither setting. Three times the data gave 682 to 729.
[A later entry](memory-budget.md) came to the opposite conclusion, and replaced the allocator.

## What did not help

- Spacing the event loop's iterations three times as far apart on the leader, and twice as far on the follower, saved 6% of the CPU but added 14 ms to a render.
- Using one reader thread instead of three, so that its processor caches would stay warm, made no difference.
- Evicting by frequency would gain little. In a replay of 32 million reads, a follower missed 7.2%. If it had held the items that *another* follower read most often for their size, over the whole trace, it would have missed 6.8%. We did not build it.

## Compiler flags

RocksDB computed its log's checksums in software, which took 5% of a leader's CPU under a bulk load. The build now assumes x86-64-v2, and lets GCC inline across RocksDB's functions. On the feed benchmark the gain was lost in the noise.
