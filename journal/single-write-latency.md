# The latency of a single write, compared with PostgreSQL

## The problem

With up to 16 blocking clients and 31% writes, Liana did about half as many commands a second as PostgreSQL on the same cores (`make compare-blocking`). Its hits were as quick as PostgreSQL's reads, so the whole gap was in the writes, which took 0.7 ms against about 0.35.

All figures are from a virtual machine of 8 cores with nothing else on it, whose disk is ext4 without a journal. Its host was shared, and two runs of one build differ by up to a quarter. So each run of Liana is followed by a run of PostgreSQL, and only their ratio counts.

## Where the time went

We traced one client with `perf record -a -e sched:sched_waking -e sched:sched_switch -e block:block_rq_issue -e raw_syscalls:sys_enter`.
On that machine it takes 30 to 45 µs to wake a sleeping thread, and an event-loop iteration for one write takes 15 to 25. A hit's latency is little more than its two wake-ups.

| On the path of a single write, with two threads for each node | Before | Now | PostgreSQL |
|---|---|---|---|
| Server threads woken, one after the other | 7 to 9 | 4 | 1 |
| More threads woken in the relay of `liana dev` | 2 | none | |
| Round trips to the leader, if the follower does not hold the item | 2 | 1 | |
| Requests to the disk, one after the other | 3: data, length, flush | 2 | 2 |

The counts for "before" come from reading the code, and those for "now" from the trace. The four threads are the follower's thread, the leader's network thread, the leader's sync thread, and the follower's thread again. A miss now wakes a reader thread in place of the sync thread.

## What we changed

- **The comparison no longer runs through the relay** of `liana dev`. The relay exists to delay and cut connections, and no real cluster has one. It was also a serial stage in our measurements of scaling. These scripts now start real nodes ([nodes.sh](../benchmarks/lib/nodes.sh)).
- **A thread that has a little work for an idle worker runs that worker's iteration itself**, and sends the output. It used to wake the worker's thread. Both the [leader](../server/node/src/leader/scheduler.rs) and the [follower](../server/node/src/follower/scheduler.rs) do this. Under load the batches
  are large, and go to the workers' own threads as before. The cost is that such an inline iteration can block, in a read of its own or a write to the log, and all of the leader's sockets then wait. That was already true of a leader with one worker.
- **The primary sends the watermark together with a write's outcome.** The follower used to ask for it separately, unless it held the item.
- **The write-ahead log is padded with zeros** while its syncs are small, so that a sync need not save a new file length ([file_system.cc](../server/table-io/src/file_system.cc)).

| Liana's rate against PostgreSQL's | 1 client | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| 2d1aa9d through the relay, one run | 0.54 | 0.60 | 0.69 | 0.58 | 0.66 |
| The same, connected directly; medians of three | 0.50 | 0.61 | 0.61 | 0.74 | 0.73 |
| With the leader's inline iterations (097794f), one run in a noisy minute | 0.74 | 0.52 | 0.57 | 0.71 | 0.80 |
| With the follower's too, and padding by `fallocate` (0b5ac6d); medians of three | 0.73 | 0.74 | 0.73 | 0.67 | 0.78 |
| **With padding of real zeros** (762f42b); medians of three | 0.75 | 0.78 | 0.75 | 0.97 | 0.91 |

## Padding the write-ahead log

[An earlier entry](batching-by-load.md) found that a sync costs no more after an append than after an overwrite. That was wrong: we had measured it on a disk so busy that both took 2.6 ms. On the quiet disk, a small C program that writes 900 bytes and calls `fdatasync`, 1,500 times, gave these times:

| The file | Median, µs | Mean |
|---|---|---|
| Grows with each write | 243 | 266 |
| Has its space reserved, but grows, as RocksDB's does | 240 | 257 |
| Has been extended by `fallocate` | 146 | 189 |
| **Has been filled with zeros** | 148 | 159 |
| The same, with direct writes that sync themselves | 139 | 150 |

We built the `fallocate` version first (3d87094), because it writes nothing twice. But the file system must still mark each new page as written. A single client reaches a new page in every fifth sync, and sixteen clients reach one in nearly every sync.
Zeros double the log's bytes, so we write them only while a sync covers at most 8 KiB, where they replace about as many bytes of metadata. We rejected RocksDB's own `recycle_log_file_num` on paper. It helps only after the first flush, and it leaves
old records where [the inspection at startup](synced-position.md) expects nothing.

A crash now leaves zeros at the end of the log. The inspection treats a tail of only zeros as the end of that file. If synced records have turned to zeros, it still notices, from the synced position or from the length that the next file records. After the change, 36 power cuts on ext4 and 40 trials of damage
passed (`liana-disk-trials power --trials 12`, `liana-disk-trials damage --trials 40`).

We had also suspected the record of the synced position. Its two writes take under 10 µs in the trace, so we left it as it was.

## What it costs the feed benchmark

We cannot tell any cost from noise, though the first comparison suggests a small one. Two clusters of three regions ran side by side (`liana bench run --users 12000 --route`, with the feed benchmark's cluster settings). The figures are µs of the servers' CPU for a render.

| | 2d1aa9d | With all these changes |
|---|---|---|
| 30,000 renders/s, four pairs | 75.6, 74.4, 72.5, 71.9 | 75.9, 74.1, 73.3, 72.0 |
| 90,000 renders/s, four pairs | 24.7, 25.6, 25.5, 25.1 | 25.4, 26.2, 25.7, 25.7 |

To find the source of those 2%, we paired a later build with itself with one change switched off, six times for each change, at 90,000 renders/s. In the median pair, the build took 1.05 times
the CPU without the disk threads' inline iterations, 1.00 without the padding, 1.02 without the early watermark, and 1.03 without all three. Single pairs ranged from 0.91 to 1.17.

## Why PostgreSQL is still ahead

**With up to 16 clients, Liana reaches 0.73 to 0.91 of PostgreSQL's rate**, and [the target](../docs/benchmarks.md#blocking-clients-and-many-cores) was to equal it. PostgreSQL's backend receives a write, syncs it and answers, all on one thread. Liana's three further wake-ups take 120 µs of a write's 350 to 450. We did not build either of two ways to remove them:

- **Syncing on the network thread** would save one wake-up. But every miss and heartbeat would then wait for the disk.
- **Polling before sleeping** could hide all three. But a thread that polls through gaps of 300 µs would never sleep in the feed benchmark, which is judged by its CPU.

## Two tests that changed

- The simulated power cut in the process tests truncates each file to its length at its last sync. For a padded log, that would have kept unsynced records. So the test now uses the position that the writer had reached.
- One story needs a power cut that takes a replica back to before its last report. It had relied on no sync finishing in that millisecond, and the early watermark changed its timing. It now repeats the power cut until the replica has gone back, and fails after five attempts. What it then checks is the same.
