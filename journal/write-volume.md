# How often a byte is written

**Problem.** A load wrote each byte of the graph to disk six to eight times, and the aim was half of that. We saved about a sixth.

Every figure is from one run of `USERS=... LEADER_MEMORY=160MiB DEV_FLAGS="--regions local --survive nothing" make measure-load`, on a shared machine with a
load average of 25 to 300. So the rates meant little. Compaction counts vary too, since a compaction that is late does more at once.

| MiB for a graph of 1,108 MiB (120,000 users) | Write-ahead log | Flushes | Compactions | For each byte |
|---|---|---|---|---|
| 6fd6d29, with write buffers of 24 to 32 MiB | 2,936 | 2,642 | 3,667 | 8.3 |
| Buffers of 16 MiB for the graph and for the log, and [a short log](log-retention.md) | 2,864 | 1,998 | 4,283 | 8.3 |
| That, with tables of 8 MiB | 2,882 | 1,976 | 4,092 | 8.1 |
| That, with universal compaction | 2,875 | 1,959 | 3,055 | 7.1 |
| Tables of 8 MiB, and always 20 of them at level 0¹ | 2,884 | 1,973 | 1,791 | 6.0 |
| **24 tables at level 0 during a burst, and otherwise 8**; two runs | 2,882; 2,867 | 1,920; 2,238 | 2,893; 2,580 | **7.0; 6.9** |

¹ This run waited less long for compactions to end, and may have left some undone.

For 438 MiB, run side by side with the same code without these changes, it was 6.3 against 7.6, with the same rate (98,000 and 100,600 links a second) and
CPU (58 and 56 s). The leader peaked at 318 MiB against 387. 6fd6d29 gave 6.4 and 6.7.

| 330,000 users, in the order run | Load average | Links a second | Writes retried | CPU | Peak MiB | Bytes for each |
|---|---|---|---|---|---|---|
| With these changes | 50 | 114,800 | 93,000 | 529 s | 463 | 9.6 |
| Without | 30 | 160,300 | 722,000 | 479 s | 511 | 11.2 |
| With | 25 | 175,900 | 1,236,000 | 509 s | 457 | 9.5 |

So at that size the changes cost 6% to 10% more CPU. In a profile, the prefetch's gets were half of the leader, and Bloom filters alone 18%. The main job's graph
went into five regions at 33,300 links a second, once, beside a build at a load average of 64. It took 61 s of CPU in each region, where 6fd6d29 took 23 to 33 in one.

- **A short log saves nothing by itself.** With the old buffers of 4 MiB, entries were flushed before they could be truncated. The log's buffers are now as
  large as the graph's, up to 32 MiB.
- **Level 0 piles up only during a burst.** Each table there costs a get one more filter and a hundredth of a disk read. So the usual limit returns
  within seconds of the last flush. We did not measure gets during a burst.
- **Universal compaction** was left, because its data can take three times the room, and compacting one range of tombstones rewrites everything.
- **Blob files** for the graph were not tried: a get would read the disk twice, and the repair of damage knows only tables.

## Why half needs another design

The write-ahead log takes 2.6 bytes for each: 1.1 for the Raft log and 1.5 for the graph's rows. The graph's flushes take 1.3 more. That is 3.9 before any
compaction, so no option reaches the aim. The graph's rows would have to skip the write-ahead log, and be applied again from the Raft log after a crash.
A restart would then go back by a whole write buffer, and the [inspection](damaged-tables.md) could no longer take a gap in the sequence numbers as a loss. It was not built.

That design would also save less than those 1.5 bytes. The Raft log could no longer be truncated until the graph's write buffer was flushed, so nearly every
entry would reach a table. That costs about 0.7 again.

## A second search for cheap savings

None of these was kept. Each is one run of `liana bench load` into one region with `--threads 1 --leader-memory 96MiB`, counted by `benchmarks/python/disk_writes.py`.
The options were set through a temporary variable. Compactions vary by a third between runs, according to how many tables wait at level 0 when the load ends.

| MiB for 1,108 MiB of graph, on a shared machine with a load average of 60 to 160 | Write-ahead log | Flushes | Compactions | For each byte |
|---|---|---|---|---|
| As it is | 2,786 | 1,675 | 2,815 | 6.6 |
| The graph loaded in the order of its ids | 2,786 | 1,687 | 2,501 | 6.3 |
| Each level 4 times the last, and not 10 | 2,783 | 1,678 | 2,834 | 6.6 |
| Universal compaction | 2,781 | 1,642 | 2,098 | 5.9 |
| Two of the log's write buffers flushed together | 2,783 | 1,544 | 1,972 | 5.7 |
| No compression of tables | 2,761 | 1,751 | 2,819 | 6.6 |

| MiB for 438 MiB of graph, on an idle virtual machine of 8 cores | Write-ahead log | Flushes | Compactions | For each byte |
|---|---|---|---|---|
| 6fd6d29 | 1,122 | 1,003 | 885 | 6.9 |
| As it is | 1,091 | 672 | 718 | **5.7** |
| The graph loaded in the order of its ids | 1,089 | 662 | 718 | 5.6 |
| 4,096 writes in flight, and not 32,768 | 1,094 | 580 | 734 | 5.5 |
| Two of the log's write buffers flushed together | 1,095 | 606 | 696 | 5.5 |

- **Sorted input does not make compactions trivial moves**, as we had guessed. Keys begin with their shard, so each table at level 0 spans all shards, and overlaps
  every table below it. Inverse links also land at random ids.
- **Flushing two of the log's buffers together** saves 70 to 130 MiB of flushes, because more entries are truncated first. It cannot affect the graph's compactions, so the rest of that
  row's gain is chance. It takes 16 MiB more memory, and leaves only one free buffer during a flush. We did not think 2% worth a likelier stall.
- **In five regions the log is flushed whatever we do**: flushes are 930 MiB against 670. An entry must stay until the farthest replica has it, and at 40 MB/s that is more than a write buffer.
- **Compressing log entries** was not built. The benchmark's payloads are noise, and are five sixths of the log, so it could save 3% at most here. Real data would gain more, at a cost to the thread that [limits a load](loading.md).
- **A list's head** already reaches the engine only once for each turn, however many links it gains in that turn.
- **A larger store writes more.** Each leader of [the 30 GB run](big-graph.md) wrote 9.3 and 10.2 bytes for each, in two loads. Compactions are about three fifths of that.

## A leader's memory during a load

Most of the excess was freed memory that the allocator held. With mimalloc, a leader of 160 MiB peaked at 717 MiB; at 528 without huge pages; at 489 when it returned
pages at once; and at 340 with both. With the present allocator it peaks at 304 to 463, by the size of the graph, which is still 45 to 200 more than its setting and 100 MiB. The log's
three write buffers are up to 48 MiB of that. We did not break down the rest.
