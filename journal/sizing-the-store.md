# Sizing the store for its data and its machine

## The problem

On [a store of 285 GB](deep-stores.md), compaction was 8 of the 12.6 KB that a write sent to the disk, and 78 of its 191 µs. The buffers stopped at 128 MiB and the jobs at eight, whatever the machine had. The target was 70 µs and 6 KB.

The floor is about 2.4 KB and 20 µs, for a log of rows with a hash index, which would need a new recovery. While we keep [RocksDB's log](one-log.md), the log and one flush alone take 4.1 KB.

## What each change gains

Each row is one run of `SCALE=256 RATE=12000 THREADS=1 make bench-deep`, on four cores of a machine with a load average of 60, without link-time optimization. So compare the bytes, which vary by about 0.4 KB between runs.
The variables of fa15b60e chose the settings. The store grows during a run, and its lists fill, so the longer runs are a little dearer.

| | KB: compaction | flushes | all | µs: compaction | flushes | Stalls | GB: at first, at last, at most | A cold miss, µs |
|---|---|---|---|---|---|---|---|---|
| d8c3579b's settings | 8.2 | 2.0 | 12.4 | 70 | 27 | 337 | 267, 334, 341 | 44 |
| The graph's buffers of 1 GiB, and logs of 2 GiB | 4.9 | 1.9 | 8.9 | 48 | 20 | 53 | 285, 417, 434 | 34 |
| **That, with buffers of 256 MiB for the Raft logs and the feed** | 4.3, 4.0 | 1.8 | 8.4, 7.8 | 38, 46 | 9, 11 | 0, 8 | 275, 371, 408; 291, 416, 487 | 47, 33 |
| The third row, without compression that fails | 4.1 | 1.8 | 8.1 | 35 | 8 | 0 | 275, 388, 423 | 35 |
| The third row, with tiered compaction | 4.2 | 2.2 | 9.0 | 38 | 11 | 7 | 389, 612, **1,091** | 41 |

[The feed's segments](feed-segments.md) have an entry of their own, and [the benchmarks](../docs/benchmarks.md#a-deep-store) have alternating runs of the result.

- **Tiered compaction gained nothing**, once a merge of the whole store was counted. Short runs had promised 1.3 to 2.4 KB, because they ended before that merge. It also took twice the space, and it cannot compact one range, as erasure, purges and a nearly full disk all do.
- **Skipping compression is not kept.** RocksDB's own wrapper stops when over half of the recent blocks do not shrink. On random payloads, which is its best case, it saved 4 µs, and that is within the noise. It has not been timed on data that compresses, where it could cost space.
- **We had expected larger buffers to absorb far more overwrites.** The flushes fell only by a tenth. The gain comes from level 0, whose 24 tables are now as large as the level above the last, so that one level goes.
- **Most of the flushes' gain in µs is the model's**, whose smallest buffers have 128 KiB.

## The rule

Large buffers cost memory, free disk for their compactions, and time at each restart. A fixed share of `--memory` would give every server on a large machine a slow restart, for no gain while its store is small.
So [the buffers grow](../server/node/src/disk/rocks/database/growth.rs) by doubling, up to eight times, while the leader runs:

| It needs | For 256 MiB | For 1 GiB |
|---|---|---|
| Tables of the graph | 32 GiB | 128 GiB |
| Free disk | 64 GiB | 256 GiB |
| Memory that the item cache can lend, after the summaries | 640 MiB | 4.4 GiB |

The logs' cap, the levels, the limits on compaction's backlog, the slices of a full compaction and the threads all follow that one number. Nothing is stored, so an earlier release opens the folder as it is.

| Option for the disk | Verdict |
|---|---|
| Choose once, by the disk's size, and raise the headroom to 64 GiB | An upgrade would find some disks nearly full, and they would stop taking writes. |
| **Shrink as the free space falls** | **Chosen.** With 32 GiB free the store has its old sizes, so the reserve and the headroom of [a nearly full disk](full-disks.md) stay right. |

## What failed

- **The first build crashed as it opened any store.** The bindings' `get_options_from_string` returns options that no longer keep their environment alive.
- **A restart doubled the buffers**, because it applied the lower thresholds by which they shrink. It now applies the higher ones. So a store between the two shrinks at a restart, which costs one compaction.

## What it costs, and what is left

- **A restart replays up to 2 GiB of log**, and not 256 MiB. A model cannot time that. No real one has been timed.
- A compaction of one range first merges level 0 into the next level, which is up to eight times the work. So tombstones that slow a scan, and a removed replica's rows, go later. An online repair flushes a larger buffer while writes wait.
- If another program takes over 100 GiB at a stroke, the leader needs room for its larger logs before it can write again.
- **One database or several was not measured, and neither was `unordered_write`.** Both raise the rate of a leader that is bound by RocksDB's write group, and ours seemed to be bound by its disk. The reason for several was to make tiering's merges fit, which no longer counts.
  By reading, `unordered_write` publishes a sequence number before its rows are in the memtable. That is safe only while each shard has one writer, and each snapshot is laid over that writer's waiting batches. It needs a test that pauses an insertion.
- Of the 8 to 9 KB that remain, 4.2 are the log and the flush, and over half of the log is lists' heads. Shorter heads would save at every stage.
