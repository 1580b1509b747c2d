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
