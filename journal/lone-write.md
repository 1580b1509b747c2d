# Wake-ups, and a lone write

**Problem.** With up to 16 blocking clients and 31% writes, Liana did about half of PostgreSQL's commands a second on the same cores
(`make compare-blocking`). Its hits were as quick as PostgreSQL's reads, so the whole gap was in a write: 0.7 ms against about 0.35.

All figures are from a virtual machine of 8 cores with nothing else on it, whose disk is ext4 without a journal. Its host was shared, and two
runs of one build differ by up to a quarter. So each run of Liana is followed by one of PostgreSQL, and only their ratio counts.

## Where the time went

We traced one client with `perf record -a -e sched:sched_waking -e sched:sched_switch -e block:block_rq_issue -e raw_syscalls:sys_enter`.
To wake a sleeping thread takes 30 to 45 µs there, and a turn for one write takes 15 to 25. A hit is little but its two wake-ups.

| On a lone write's way, with two threads for each node | Before | Now | PostgreSQL |
|---|---|---|---|
| Server threads woken, one after the other | 7 to 9 | 4 | 1 |
| More, in the relay of `liana dev` | 2 | none | |
| Round trips to the leader, if the follower does not hold the item | 2 | 1 | |
| Requests to the disk, one after the other | 3: data, length, flush | 2 | 2 |

The counts for "before" come from the code, and those for "now" from the trace. The four are the follower's thread, the leader's network thread,
its sync thread, and the follower's thread again. A miss now wakes a reader in place of the sync thread.

## What we changed

- **The comparison ran through the relay** of `liana dev`, which exists to delay and cut links, and which no real cluster has. It was also a
  serial stage in the measurements of scaling. These scripts now start real nodes ([nodes.sh](../benchmarks/lib/nodes.sh)).
- **A thread runs a short turn of an idle worker itself**, and sends the output, where it used to wake the next thread. Both the
  [leader](../server/node/src/leader/scheduler.rs) and the [follower](../server/node/src/follower/scheduler.rs) do so. Under load the batches
  are large, and go to their owners as before. The price is that a short turn which blocks, in a read of its own or a write to the log, holds up all of a
  leader's sockets meanwhile. That was already so for a leader with one worker.
- **The primary sends the watermark with a write's outcome.** The follower used to ask for it, unless it held the item.
- **The write-ahead log is padded with zeros** while its syncs are small, so a sync need not save a new length
  ([file_system.cc](../server/table-io/src/file_system.cc)).

| Liana's rate against PostgreSQL's | 1 client | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| 2d1aa9d through the relay, one run | 0.54 | 0.60 | 0.69 | 0.58 | 0.66 |
| The same, connected directly; medians of three | 0.50 | 0.61 | 0.61 | 0.74 | 0.73 |
| With the leader's short turns (097794f), one run on a noisy minute | 0.74 | 0.52 | 0.57 | 0.71 | 0.80 |
| With the follower's too, and padding by `fallocate` (0b5ac6d); medians of three | 0.73 | 0.74 | 0.73 | 0.67 | 0.78 |
| **With padding of real zeros** (762f42b); medians of three | 0.75 | 0.78 | 0.75 | 0.97 | 0.91 |

## The padding

[An earlier entry](batching-by-load.md) found that appending made no dearer a sync than overwriting. That was wrong: it was measured on a disk so busy that
both took 2.6 ms. A small C program that writes 900 bytes and calls `fdatasync`, 1,500 times, gave these on the quiet one:

| The file | Median, µs | Mean |
|---|---|---|
| Grows with each write | 243 | 266 |
| Has its space reserved, but grows, as RocksDB's does | 240 | 257 |
| Has been extended by `fallocate` | 146 | 189 |
| **Has been filled with zeros** | 148 | 159 |
| The same, with direct writes that sync themselves | 139 | 150 |

We built `fallocate` first (3d87094), because it writes nothing twice. But each new page must still be marked as written. A lone client meets one in
every fifth sync, and sixteen clients in nearly all. Zeros double the log's bytes, so they are written only while a sync covers at most 8 KiB, where they
replace about as much metadata. RocksDB's own `recycle_log_file_num` was rejected on paper: it helps only after the first flush, and it leaves
old records where [the inspection](synced-position.md) expects nothing.

A crash now leaves zeros at the log's end. The inspection takes a tail of only zeros for the end of that file. Synced records that have turned to zeros are
still noticed, by the synced position, or by the length that the next file names. After the change, 36 power cuts on ext4 and 40 trials of damage
passed (`liana-disk-trials power --trials 12`, `liana-disk-trials damage --trials 40`).

The record of the synced position had been suspected too. Its two writes take under 10 µs in the trace, so it stays as it was.

## What it costs the main job

Nothing that we can tell from noise, though the first comparison leans against it. Two clusters of three regions ran side by side
(`liana bench run --users 12000 --route`, on the main job's cluster), in µs of the servers' CPU for a render:

| | 2d1aa9d | With all these changes |
|---|---|---|
| 30,000 renders/s, four pairs | 75.6, 74.4, 72.5, 71.9 | 75.9, 74.1, 73.3, 72.0 |
| 90,000 renders/s, four pairs | 24.7, 25.6, 25.5, 25.1 | 25.4, 26.2, 25.7, 25.7 |

To find those 2%, a later build was paired with itself with one change switched off, six times for each, at 90,000 renders/s. By the median pair, it took 1.05 times
the CPU without the disk threads' short turns, 1.00 without the padding, 1.02 without the early watermark, and 1.03 without all three. Single pairs ranged from 0.91 to 1.17.

## What is still short

**Up to 16 clients Liana does 0.73 to 0.91 of PostgreSQL's rate**, and [the aim](../docs/benchmarks.md#blocking-clients-and-many-cores) was all of it. PostgreSQL's
backend receives a write, syncs it and answers, all on one thread. Liana's three further wake-ups are 120 µs of a write's 350 to 450. Two ways to remove them were not built:

- **A sync on the network thread** would save one. But every miss and heartbeat would then wait for the disk.
- **Polling before sleeping** could hide all three. But a thread that polls through gaps of 300 µs never sleeps in the main job, which is judged by its CPU.

## Two tests that changed

- The power cut in the process tests shortens each file to its length at its last sync. For a padded log that would have kept unsynced records, so
  it now uses the position that the writer had reached.
- A story needs a power cut that takes a replica back to before its last report. It had relied on no sync ending in that millisecond, and the early watermark
  moved its timing. It now cuts again until the replica has gone back, and fails after five cuts. What it then checks is the same.
