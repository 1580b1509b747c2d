# Measuring a deep store

## The problem

Every store that we had timed held under twenty write buffers of data, and so was hardly compacted. A large site's leader holds 285 GB, which is over 2,000 buffers of 128 MiB.
Loading one, and writing through a cycle of its compactions, takes hours. We wanted a benchmark of minutes, which any change to the store can be put through.

## A scale model

What compaction rewrites depends on ratios: the store's size against the buffers', and each level's against the next. So [`make bench-deep`](../benchmarks/deep.sh) divides the store, the memory and all of RocksDB's sizes by one number.
The server does the dividing, under the hidden flag `--store-scale`. It works out the sizes for the large leader first, so the model follows any change to the rules.

| Option | Verdict |
|---|---|
| A real store, with the smallest buffers that `--memory` gives | At 16 MiB, the same depth takes 35 GB, and the caches would be out of proportion. |
| A patch with a variable for each of RocksDB's options | The first trial. It measures the patch's settings, and not the product's. |
| **One divisor in the server** | **Chosen.** With `SCALE=1` the script measures any build, on a real store. |

## What failed

- **Tables of the true scale.** At 1 to 256 they have 256 KiB, and the store had 10,871 files. Each flush costs time for every table, and the model flushes 256 times as often, so even the load fell to 12,000 links a second. Tables now shrink 32 times at most.
- **One rule for the end of a cycle.** We first waited until nine tenths of the tables had been rewritten, and gave up after nine minutes. Levelled compaction leaves alone a range that gets no writes, such as the old comments.
  Tiered compaction keeps that rule, since its cost lies in the merge of everything. A levelled store's cycle is a quarter of its bytes.

## The model against a real store

One run each of `STORE_GB=8 MEMORY_MIB=384 RATE=24000 THREADS=4 TURNOVER=0.5`, on a quiet machine of 32 cores. The store held 250 buffers of 32 MiB, and the feed was in the [first design of segments](feed-segments.md).

| | Real | At 1 to 8 |
|---|---|---|
| KB for a write: compaction, flushes, logs | 4.38, 1.32, 2.34 | 4.24, 1.80, 2.23 |
| KB in all, and KB read | 8.09, 8.15 | 8.32, 8.98 |
| µs for a write: compaction, flushes, reads, the rest | 27.7, 5.8, 21.4, 54.7 | 30.2, 7.5, 21.2, 49.6 |
| µs in all | 109.6 | 108.5 |
| µs for a cold miss | 37.5 | 45.4 |

So the totals agree within 3%. The model flushes 0.5 KB too much. We had predicted that, because its Raft logs keep their unscaled tails, which a real leader's buffer outlasts.

**That checks a factor of 8, and the benchmark uses 128.** The store was also far smaller than the disk allowed, since each GB takes 14 s to load and 15 s to measure.
A model is always in a burst of writes too, which a store of 285 GB is only from about 40,000 writes a second.
