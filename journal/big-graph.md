# A graph ten times as large as the memory

## The target and the result

Our largest run had been 3 GB. The target was 30 GB with memory for a tenth of it: 99.9% of renders on time for 30 minutes at 70% of the highest rate, with flat memory use and no write stall.
**Memory use was flat and no write stalled, but only 99.79% of renders were on time.**

## The conditions

`make measure-big-graph` runs this test on one machine. We had no machine with enough disk, so we ran its steps by hand on two virtual machines of 8 cores, as one region of 16 shards.
Each machine had a leader of four workers and a follower of one thread, in a control group of 1,553 MiB that also counted their page cache. The load generator shared the first machine. The graph had 3,400,000 users and 32.6 GB, and took 35.2 GB on disk.

Both builds are older than the placement of ids by Redis Cluster's slots. The first is 2d1aa9d. The second adds the change below, [the cheaper prefetch](loading.md) without its limit on looking ahead, and `bytes_per_sync`.

| One run each | 2d1aa9d | With the changes |
|---|---|---|
| Each leader's and follower's `--memory`, MiB | 700, 600 | 480, 780 |
| Load, links a second | 123,800 | 145,300 |
| Highest rate, renders a second | 40,000 | 48,500 |
| For each core | 8,100 | 11,800 |

The first build's search for the highest rate had one load generator thread, which was 74% busy at that rate, so its result may be too low. The second build's first search ended at 25,200, because three trials met the stalls that are described below.
We searched again, since a low rate would have made the long run easier to pass.

## The indexes outgrew their share of memory

Indexes and filters take about 1% of the store, and a leader gave them an eighth of its memory setting. So they stayed whole only if the leader alone had memory for a tenth of the store. Otherwise they were split into partitions that are read from the disk.
Meanwhile most of the setting went to the leader's cache of items, which answered only 2.5% of the misses.

| Option | Verdict |
|---|---|
| Give the block cache a larger fixed share | The memory would be wasted on a small store. With clients that do not route, the cache of items is worth more. |
| **The block cache borrows from the cache of items, as the indexes grow** | Chosen. It may take three quarters, and only beyond that are new indexes partitioned. Each leader in this run borrowed about 160 MiB. |

A leader now needs memory for about 3% of its store, and the rest can go to the followers. Tables that were written with partitioned indexes keep them until they are compacted, so we loaded the graph again.

## The run of half an hour

At 34,000 renders a second there were 61 million renders and 1.2 million writes, with no error and no wrong answer. We kept [each minute's figures](../docs/results/big-graph.txt).

- **Memory** stayed between 509 and 546 MiB on a leader, and between 839 and 841 on a follower.
- **Writes** took 9.4 ms at the median and 20 ms at p99. RocksDB never slowed or stopped them in this run, though it did so once during the load.
- **Compactions** wrote about 4 GB on each machine, at 150 MB a second. During them a disk read took up to 1.7 ms on average, against 0.7 otherwise.
- **130,579 renders were late**, nearly all in about 40 short periods. Such a period usually cost 3,400 renders, which corresponds to a stall of 200 ms.

We first suspected compactions, memory reclaim in the control group, and the follower's eviction. But the leaders logged only three steps of over 50 ms. In the late periods no thread was busy or waiting for a core, and both disks kept reading.

The kernel's counters showed something else. In 38 seconds of the run, the second machine retransmitted a burst of 7 to 34 TCP segments. **Every one of those bursts came with late renders, and together they account for 89% of the late renders.**
The other seconds were 99.976% on time. The machines were joined by a tunnel, so we believe that the tunnel stalled. That is only an inference, and we count the target as missed until a run on one machine or on a real network meets it.
With one copy in the region, nothing can hide such a stall. [A second copy](second-copy.md) and hedged reads might, but this build had neither.

A smaller run with no network supports the inference. At 439e131, `USERS=1000000 MINUTES=7 GENERATORS=2 PEAK_FLAGS="--warm-up 30 --budget 105" make measure-big-graph` served 9.6 GB with three nodes in 917 MiB, on one of the machines.
Its highest rate was 51,500, and at 36,000 its worst minute was 99.999% on time. Its nodes held 882 MiB, which leaves little margin. That build also had hedged reads, though it hedged almost none.

## What worked at this size

- After `kill -9`, a machine's leader and follower were ready in 0.7 and 0.9 s.
- A leader had about 320 tables and 360 open files.
- During the load, a leader's data folder was at most 2.7 GB over its final size, so the Raft log did not pile up.
- The load generator held under 200 MiB, and took 12 s to start.
- The scrub finished a pass during the load, over the few tables that existed when it began, and then paused. **So the run did not include a scrub of the whole store**, which takes 35 minutes at the default rate.
