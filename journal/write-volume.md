# Write amplification: how often a byte is written to disk

## The problem

A bulk load wrote each byte of the graph to disk six to eight times, and our target was half of that. We saved about a sixth.

## The first changes

Every figure in this section is from one run of `USERS=... LEADER_MEMORY=160MiB DEV_FLAGS="--regions local --survive nothing" make measure-load`, on a shared machine with a load average of 25 to 300. So the rates mean little. The bytes of compaction vary too, since a compaction that starts late does more at once.

| MiB for a graph of 1,108 MiB (120,000 users) | Write-ahead log | Flushes | Compactions | Amplification |
|---|---|---|---|---|
| 6fd6d29, with write buffers of 24 to 32 MiB | 2,936 | 2,642 | 3,667 | 8.3 |
| Buffers of 16 MiB for the graph and for the log, and [a short log](log-retention.md) | 2,864 | 1,998 | 4,283 | 8.3 |
| That, with tables of 8 MiB | 2,882 | 1,976 | 4,092 | 8.1 |
| That, with universal compaction | 2,875 | 1,959 | 3,055 | 7.1 |
| Tables of 8 MiB, and always 20 of them at level 0¹ | 2,884 | 1,973 | 1,791 | 6.0 |
| **24 tables at level 0 during a burst, and otherwise 8**; two runs | 2,882; 2,867 | 1,920; 2,238 | 2,893; 2,580 | **7.0; 6.9** |

¹ This run waited less long for compactions to end, and may have left some undone.

With a graph of 438 MiB, side by side with the same code without these changes, the amplification was 6.3 against 7.6. The rate (98,000 and 100,600 links a second) and the CPU (58 and 56 s) were the same. The leader peaked at 318 MiB against 387. 6fd6d29 gave 6.4 and 6.7.

| 330,000 users, in the order run | Load average | Links a second | Writes retried | CPU | Peak MiB | Amplification |
|---|---|---|---|---|---|---|
| With these changes | 50 | 114,800 | 93,000 | 529 s | 463 | 9.6 |
| Without | 30 | 160,300 | 722,000 | 479 s | 511 | 11.2 |
| With | 25 | 175,900 | 1,236,000 | 509 s | 457 | 9.5 |

So at that larger size the changes cost 6% to 10% more CPU. In a profile, the prefetch's gets took half of the leader's CPU, and Bloom filters alone took 18%. We loaded the feed benchmark's graph
into five regions once, beside a build at a load average of 64, and got 33,300 links a second. That took 61 s of CPU in each region, where 6fd6d29 took 23 to 33 in a single region.

- **A short Raft log saves nothing by itself.** With the old write buffers of 4 MiB, entries were flushed to tables before they could be truncated. The log's buffers are now as large as the graph's, up to 32 MiB.
- **Tables pile up at level 0 only during a burst of writes.** Each table there costs a get one more filter check and a hundredth of a disk read. So the usual limit returns within seconds of the last flush. We did not measure gets during a burst.
- **We rejected universal compaction**, because its data can take three times the space, and because compacting one range of tombstones rewrites everything.
- **We did not try blob files** for the graph. A get would read the disk twice, and our repair of damage handles only tables.

## Why halving it needs another design

For each byte of the graph, the write-ahead log takes 2.6 bytes: 1.1 for the Raft log and 1.5 for the graph's rows. The graph's flushes take 1.3 more. That is 3.9 before any compaction, so no setting can reach the target. The graph's rows would have to skip the write-ahead log, and be applied again from the Raft log after a crash.
A restart would then go back by a whole write buffer, and the [inspection at startup](damaged-tables.md) could no longer treat a gap in the sequence numbers as lost data. We did not build this.

That design would also save less than those 1.5 bytes. The Raft log could not be truncated until the graph's write buffer was flushed, so nearly every entry would reach a table. That gives back about 0.7.

## A second search for cheap savings

We kept none of the changes below. Each row is one run of `liana bench load` into one region with `--threads 1 --leader-memory 96MiB`, counted by `benchmarks/python/disk_writes.py`.
We set the options through a temporary variable. Compactions vary by a third between runs, according to how many tables are waiting at level 0 when the load ends.

| MiB for 1,108 MiB of graph, on a shared machine with a load average of 60 to 160 | Write-ahead log | Flushes | Compactions | Amplification |
|---|---|---|---|---|
| As it is | 2,786 | 1,675 | 2,815 | 6.6 |
| The graph loaded in the order of its ids | 2,786 | 1,687 | 2,501 | 6.3 |
| Each level 4 times the last, and not 10 | 2,783 | 1,678 | 2,834 | 6.6 |
| Universal compaction | 2,781 | 1,642 | 2,098 | 5.9 |
| Two of the log's write buffers flushed together | 2,783 | 1,544 | 1,972 | 5.7 |
| No compression of tables | 2,761 | 1,751 | 2,819 | 6.6 |

| MiB for 438 MiB of graph, on an idle virtual machine of 8 cores | Write-ahead log | Flushes | Compactions | Amplification |
|---|---|---|---|---|
| 6fd6d29 | 1,122 | 1,003 | 885 | 6.9 |
| As it is | 1,091 | 672 | 718 | **5.7** |
| The graph loaded in the order of its ids | 1,089 | 662 | 718 | 5.6 |
| 4,096 writes in flight, and not 32,768 | 1,094 | 580 | 734 | 5.5 |
| Two of the log's write buffers flushed together | 1,095 | 606 | 696 | 5.5 |

- **We had guessed that sorted input would let compactions move tables without rewriting them, and it does not.** Keys begin with their shard, so each table at level 0 spans all shards, and overlaps every table below it. Inverse links also land at random ids.
- **Flushing two of the log's buffers together** saves 70 to 130 MiB of flushes, because more entries are truncated first. It cannot affect the graph's compactions, so the rest of that row's gain is chance. It takes 16 MiB more memory, and leaves only one free buffer during a flush. We did not think that 2% was worth a greater risk of a stall.
- **In five regions the log is flushed whatever we do**: flushes are 930 MiB there, against 670 in one region. An entry must stay until the farthest replica has it, and at 40 MB/s the entries that wait are more than a write buffer.
- **We did not build compression of log entries.** The benchmark's payloads are random bytes and make up five sixths of the log, so compression could save 3% at most here. Real data would gain more, but at a cost to the thread that [limits a load](loading.md).
- **A list's head** is already written only once in each iteration of the event loop, however many links it gains in that iteration.
- **A larger store writes more.** In two loads for [the 30 GB run](big-graph.md), each leader had an amplification of 9.3 and 10.2. Compactions are about three fifths of that.

## A leader's memory during a load

Most of the excess was freed memory that the allocator held. With mimalloc, a leader that was set to 160 MiB peaked at 717 MiB. It peaked at 528 without huge pages, at 489 when mimalloc returned pages at once, and at 340 with both. With the present allocator it peaks at 304 to 463, depending on the size of the graph. That is still 45 to 200 more than its setting plus 100 MiB. The log's
three write buffers are up to 48 MiB of that. We did not break down the rest.
