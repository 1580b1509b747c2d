# Sizing the store for its data and its machine

## The problem

On [a store of 285 GB](deep-stores.md), compaction was 8 of the 12.6 KB that a write sent to the disk, and 78 of its 191 µs. The buffers stopped at 128 MiB and the jobs at eight, whatever the machine had. The target was 70 µs and 6 KB.

The floor is about 2.4 KB and 20 µs, for a log of rows with a hash index, which would need a new recovery. While we keep [RocksDB's log](one-log.md), the log and one flush alone take 4.1 KB.

## What each change gains

Each row is one run of `SCALE=256 RATE=12000 THREADS=1 make bench-deep`, on four cores of a machine with a load average of 60, without link-time optimization. So compare the bytes, which vary by about 0.4 KB between runs.
The variables of 04b7b4f4 chose the settings. The store grows during a run, and its lists fill, so the longer runs are a little dearer.

| | KB: compaction | flushes | all | µs: compaction | flushes | Stalls | GB: at first, at last, at most | A cold miss, µs |
|---|---|---|---|---|---|---|---|---|
| d8c3579b's settings | 8.2 | 2.0 | 12.4 | 70 | 27 | 337 | 267, 334, 341 | 44 |
| The graph's buffers of 1 GiB, and logs of 2 GiB | 4.9 | 1.9 | 8.9 | 48 | 20 | 53 | 285, 417, 434 | 34 |
| **That, with buffers of 256 MiB for the Raft logs and the feed** | 4.3, 4.0 | 1.8 | 8.4, 7.8 | 38, 46 | 9, 11 | 0, 8 | 275, 371, 408; 291, 416, 487 | 47, 33 |
| The third row, without compression that fails | 4.1 | 1.8 | 8.1 | 35 | 8 | 0 | 275, 388, 423 | 35 |
| The third row, with tiered compaction | 4.2 | 2.2 | 9.0 | 38 | 11 | 7 | 389, 612, **1,091** | 41 |

[The feed's segments](feed-segments.md) have an entry of their own, and [the benchmarks](../docs/benchmarks.md#a-deep-store) have alternating runs of the result.

- **Tiered compaction gained nothing**, once a merge of the whole store was counted. Short runs had promised 1.3 to 2.4 KB, because they ended before that merge. It also took twice the space, and it cannot compact one range, as erasure, purges and a nearly full disk all do.
- **We had expected larger buffers to absorb far more overwrites.** The flushes fell only by a tenth. The gain comes from level 0, whose 24 tables are now as large as the level above the last, so that one level goes.
- **Most of the flushes' gain in µs is the model's**, whose smallest buffers have 128 KiB.

## A second round

The variables of cd4dc312 and c9455994 chose these, on top of growing buffers and segments. Each is one run as above, two at a time. The graph's bytes come from the MANIFEST, and swing by 400 with the phase at which a run ends.

| | The graph's bytes for a write: flushed | compacted | µs of compaction and flushes | Verdict |
|---|---|---|---|---|
| A ratio of 10 between levels | 1,090 | 3,080, with a new level still filling | 46 | Kept |
| A ratio of 30 | 1,070 | 3,760 | 53 | No gain |
| **That, without compression that fails** | 1,050 | 3,900 | **40** | **Kept** |
| That ratio, and 48 tables at level 0 | 1,210 | 3,230 | 45 | Twice the filters for each miss, and 100 GB more at the peak |
| That ratio, and buffers of 2 GiB | 1,100 | 2,750 | | It saves 1 KB, but doubles a restart that takes up to 23 s, and takes 100 GB more |
| A ratio of 10, and heads of 16 links | 900 | 3,230 | 49 | It saves 0.4 KB of log and flushes. A miss for over 16 links would need a scan, and misses far outnumber writes. |

- **Skipping compression is kept.** RocksDB's own wrapper stops while over half of the recent blocks do not shrink, and goes on trying one in ten. The third row also has the segments' fix, which is about 2 µs of its gain.
  We feared for data that shrinks only a little, so we cut the payloads from English prose. The last level then had 769 MB against 765, the flushes 792 bytes against 788, and the CPU was no higher. On that data a write took 6.2 and 6.7 KB in all.
- Writing the tables with direct I/O changed nothing: 42.9 µs of compaction against 43.4.

## The failed writes

The first floods with growing buffers failed 900 to 1,600 writes each, and the earlier build's none. We suspected that the compactions delayed the syncs. But in a flood on four cores, **one shard was two seconds behind, and the others were current.**

Without the stalls, the limit had moved to the prefetch. It serves the shards in turn, so the 24,576 writes that the flood keeps in flight all gathered at the busiest shard, and waited there past their deadline.
And that limit was far too low. Each object counted as if it had a megabyte, so each of 16 workers could have only eight at the disk.
Now [a read stops at a number of bytes](../core/state/src/prefetch/queue.rs), and only the objects that it has left count in full.

The next limit was the disk's reads. These floods ran for 20 s each on 32 cores, at 1 to 128:

| | Writes a second | Stalls | Failed |
|---|---|---|---|
| 16 shards | 45,000 | 76 | 0 |
| 64 shards | 44,400 | 58 | 83 |
| That, with `enable_pipelined_write` | 43,900 | 69 | 1,061 |
| That, with `unordered_write` | 45,000 | 222 | 3,143 |
| Pipelined, with direct writes | 46,900 | 85 | 78 |
| Pipelined, on a real store of 2 to 6 GB in the page cache, with buffers of 1 GB | 154,000, and about 190,000 for the first 11 s | 0 | 0 |

A batch of 20 lookups took 8 ms, and no thread was over 57% busy. **So we did not take `unordered_write`, nor build several databases**: both relieve RocksDB's write group, which was not the limit. The last row shows about where it would be.

Those floods had a readahead of 64 KiB, and we blamed their stalls and failures on that, and on RocksDB's slowing writes to 16 MB a second. So the readahead is 512 KiB or more again, and the slowed rate grows with the buffers.

**That did not remove the failures.** In [the published floods](../docs/benchmarks.md#a-deep-store), which begin on a store that has aged, 1,976 to 6,742 writes failed, and an error named shard 0. Neither change has a gain of its own to show.
The prefetch's took the rate from 33,000 to 41,000 a second to 40,000 to 45,000, in runs that did not alternate.
Whenever the reads are the limit, turns among the shards leave the whole backlog to the busiest one. To serve the oldest lookups first would spread it, but would let one flooded shard delay the others. [A later entry](flooded-shards.md) has the cure.

## The memory

The model peaked at 300 to 350 MiB with a setting of 192. Each of eight threads reads 512 KiB ahead in each of 24 or more tables, and the model cannot scale that, so it is 96 MiB or more in a setting of any size.
At 1 to 256 and with four threads, a readahead of 128 KiB took the peak from 264 to 315 MiB down to 218 and 230.

A real store had a smaller form of the fault: its readahead of 2 MiB could take 1 GiB, where the budget left 450 MiB. It is now divided among the threads, and takes 256 MiB at most, by arithmetic. The model's peak is as high as before, and no real grown store's has been measured.

## Where a write's cost goes

The CPU is from 20 s of `perf` at ce7d2d5f, during the run below. The bytes are those of the published runs, divided as the MANIFESTs above show.

| Part | CPU | KB | Floor | What stands in the way |
|---|---|---|---|---|
| Raft, applying, the memtables and the sockets | 34% | | 11 to 20 µs | Five rows for a write, each copied three times. No function has over 6%. |
| Reading the rows that it changes | 27% | | 2.5 µs | A link needs its list's head, and a get tries the filters of up to 24 tables at level 0. Fewer tables would mean more compaction. |
| Compactions | 27% | 4.2 | 1.5 µs | They cost about 6 µs for each KB, and two thirds of the graph's bytes are whole heads. |
| Flushes | 6% | 1.8 | | The same heads. About 0.4 KB is the model's own. |
| The log and its syncs | 4% | 2.3 | 0.4 KB | It has the command, and then the whole heads, so that [damage loses no more](one-log.md). |

The floors are estimates for a log of rows with a hash index. **No part is large enough to reach 70 µs by itself, and no setting that we tried reaches 6 KB on random payloads.** Both need a link to write less than its whole head, which is a new format and a new recovery.

One waste stood out. Each direct read of a compaction took a new aligned buffer, whose pages the kernel had to map, clear and unmap. They now [share a few](../server/table-io/src/linux/table.rs).
Those reads and their `madvise` fell from 5.8% of the leader's samples to 1.5%, though the two profiles were of different scales and builds. **Timed runs could not show it**: compaction took 5.1, 6.1 and 6.6 µs for a KB before, and 5.9, 5.8 and 5.9 after, alternately on a busy machine.

## Ten minutes

The first long run, at ce7d2d5f with 16,000 writes offered a second, had 1,952 stalls and 535,000 failed writes. That is about 34 seconds' worth of writes on every shard alike, and its logs were not kept. Compilers were using all of its cores, at a niceness of 15, and compactions run at 19.

So we ran 40 busy loops of that niceness beside a small model, for 36 s on four cores. RocksDB logged 31 stops for a full level 0 and 106 for flushes. One second had no write at all, the slowest took 9 s, and the errors were the same.
That shows that starvation is enough, and not that it was the only cause. To raise the compactions' priority as level 0 fills would help, but a process without privileges cannot lower its niceness again. [Compactions now have the normal priority](bugs/starved-compactions-stop-writes.md).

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

- **A restart replays up to 2 GiB of log**, and not 256 MiB. On real stores that took 4.9 s for 0.9 GB on an idle machine, and 23 s for 2.0 GB on four busy cores.
- A compaction of one range first merges level 0 into the next level, which is up to eight times the work. So tombstones that slow a scan, and a removed replica's rows, go later. An online repair flushes a larger buffer while writes wait.
- If another program takes over 100 GiB at a stroke, the leader needs room for its larger logs before it can write again. It waits for that room, since each vain attempt to open the store would stop its reads.
- **The target is missed.** The log takes 2.2 KB, the graph's flush 1.1, the graph's compactions 3 to 4, and the feed's tables 0.8. Two thirds of the graph's bytes are lists' heads, which are written whole for each link.
  Logging and flushing only the change would bring a write to about 4 KB, by our estimate. But a get would then merge several levels, and [a damaged block would lose more](one-log.md).
  The `ONCE` rows are about 45 bytes of a flush, so a space of their own could save 0.2 KB at most.
- The profile is flat. Besides LZ4, only `memmove` had over 3%, and the kernel had a third, much of it for waking threads in a virtual machine.

## The targets for a large leader

All were missed, or not measured, but for the log's part of the bytes between regions.

| | Target | Result |
|---|---|---|
| [A write on the deep store](../docs/benchmarks.md#a-deep-store) | 70 µs and 6 KB | A third less of each than before, and 1.5 and 1.4 times the targets |
| Ten minutes with no stall | 200,000 writes a second | A fifth of that rate in floods of 15 s, with stalls. [The only long run](#ten-minutes) stalled at less. |
| [A write at the second copy](../docs/benchmarks.md#what-a-second-copy-costs) | 15 µs | Unchanged, since no standby was built |
| [Bytes between regions](relayed-log.md#what-it-gains), with two copies | Half | Half of the log's, and 0.59 of all |
| A follower's 16 threads against 16 processes, for each core | 0.95 | 0.75 and 0.79, in two runs at 4a7e8687 |
| [`make bench-disk`](../docs/benchmarks.md#a-graph-four-times-the-memory) | 1.25 times | 1.06 times, in the one calm pair of runs. Its store is too small for the buffers to grow. |
| [Machines](../docs/scale.md#a-projection-threadleaf) | 550 | By arithmetic, met only if the clients batch their reads. The largest real cluster cost far more for a render. |
