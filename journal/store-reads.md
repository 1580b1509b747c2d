# What a read of the store costs

**Problem.** With clients that do not route, a render causes 0.57 reads of the store, and they were half of a leader's
CPU. [Earlier trials](pacing.md) had tried RocksDB's settings one at a time, on real nodes, and seen only noise.

**Method.** Two things made small gains visible on a shared machine. A program, since thrown away, loaded the benchmark's
rows into several stores and timed gets on each in turn. Then two whole regions, old and new, ran *at the same moment*,
so that they suffered the same neighbours.

| µs for a get, in the program | One at a time | Together | Blocks not kept | Both |
|---|---|---|---|---|
| As it was: blocks of 4 KiB, indexes in pieces | 8.0 | 7.1 | 5.7 | 5.4 |
| No compression | 7.4 | 6.5 | 5.5 | 5.2 |
| Blocks of 2 KiB | 7.8 | 6.8 | 5.8 | 5.3 |
| Blocks of 1 KiB, and a denser index | 6.6 | 5.7 | 4.9 | 4.6 |
| Blocks of 1 KiB, whole indexes | 5.8 | 5.2 | 4.3 | 3.8 |

On a real leader a get costs about twice that, since there are more levels and the processor's caches are cold. Over half
of it went to finding the pieces of indexes and filters, and not to reading the row. So:

- **One get in 16 keeps its blocks.** Two caches stand before the store, so a block is seldom wanted twice. Keeping none
  would also keep no piece of an index.
- **Indexes and filters stay whole while they fit** in the block cache, and new files go back to pieces when they do not.
  Always whole would grow with the data, by about 1%. Files that were written whole stay in memory until they are
  compacted, even if the node restarts with a smaller setting.
- **Heads are read 16 at a time**, and the block cache is the one without locks.
- **Blocks are 2 KiB.** Smaller ones are quicker still, but their index is larger, and real data would compress less well.

| µs for each render, side by side: 60,000 a second, 100 reads for each write | Before | After |
|---|---|---|
| The threads that read the store | 10.6 | 6.5 |
| The whole leader | 20.9, 20.6 | 16.4, 18.3 |

The leader's resident memory rose by about 50 MiB in that run. The cause was not looked into.

**Memory under a bulk load** of fat payloads is mostly not the allocator's doing. Three leaders reached 628 to 690 MiB; with mimalloc
giving pages back at once, 552 to 599; and without huge pages, 619 to 641. Neither setting was taken. Three times the data gave 682 to 729.

**What did not pay.**

- Turns three times as far apart, on the leader, and twice on the follower: 6% less CPU, for 14 ms more on a render.
- One reading thread instead of three, so that its caches stay warm: no difference.
- Evicting by frequency. Replaying 32 million reads, a follower missed 7.2%. Holding the items that *another* follower had
  read most often for their size, over the whole trace, would have missed 6.8%. It was not built.

**Compiler flags.** RocksDB checksummed its log in software, which was 5% of a leader under a bulk load. The build now
assumes x86-64-v2, and lets GCC inline across RocksDB's functions. On the main job the gain was lost in the noise.
