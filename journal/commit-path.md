# What a write costs

**Problem.** Loading into five regions gave 59,000 links a second, against an aim of 100,000. `liana import` gave 33,600. And a list
with an inverse could not quite take 50,000 likes a second. The guess was that RocksDB was too slow for all three, at 60 to 85 µs a write.

The first profile said otherwise. Under a bulk load a write took 10 µs of a leader's turn thread, and that thread was idle a third
of the time. Writes were waiting in windows.

Unless they say otherwise, the figures are from 10 cores of a busy machine, where the same load varies by a fifth.

## The follower's window

A follower divided its window equally among the shards that it was writing to. But a link with an inverse is ordered by either of its
two shards, so half of a post's likes go to one shard, and the rest keep all the others busy. The hot shard got a twentieth of the window.
That, and no CPU, was why likes timed out. Now a lane may use whatever the others leave. With the thread described below:

| One list, with an inverse | Before | After |
|---|---|---|
| Storing 100,000 likes | 16.3 s | 4.5 s |
| Of 50,000 likes a second | 38,600 taken, p50 3.9 s | all taken, p99 2.1 s |

## The loaders' window

The benchmark's loader added one to its window for each success, and took one off for each failure. On a slow cluster that settles where
half of all writes fail. Import's was sounder, but stopped at 16,384. Now [both](../clients/rust/src/window.rs) keep as many writes
unanswered as the cluster has saved in about the last two seconds. That fits any speed, and closes by itself when nothing is saved.

The first version opened by less than half in each round trip, and took 5 s of a 15 s load to do so. Now a quick answer counts double.
Import went to 86,600 rows a second, and to 104,500 on all 32 cores. The benchmark's threads also had fixed shares of the graph, so that Frankfurt finished 3 s before
Singapore. They now take slices as they go.

## The turn thread

One thread applies all of a node's shards. Of its time, 35% went to gets and 32% to writing batches.

| Tried | Result |
|---|---|
| Large batches go to [a thread of their own](../server/node/src/disk/write_queue/mod.rs), which sorts them; a turn's writes are kept in a hash map | 11 µs a write became 7.7. The other thread takes 3.3, so no CPU is saved. Kept. |
| The memtable remembers where each table was last written | Inserts went from 14.9% to 13.3% of a leader, in one profile each. Kept, as it is one option. |
| A busy shard makes an entry every 8 ms, and not in every turn | Leaders' CPU fell by 5.6% at 4,000 writes a second, and by 3.7% at 7,500, with both clusters running side by side. Kept. The guess had been 17%. |
| Saving the graph a second behind the log, so that rewritten keys and settled inverse writes never reach RocksDB | Not built. Fills, snapshots, truncation and restarts would all have to know of it, for perhaps a tenth of a leader. |
| Remembering the heads of lists | Not built. Most of the gets' time is in files, for keys that are new or long untouched. |

The thread sits behind the engine's trait, so the store knows nothing of it. A snapshot is a place in its queue, and the reader waits
for that, not the turn. A small batch is still written on the spot, so a quiet node wakes no more threads than before.

The 60 to 85 µs are a leader's whole CPU at a few thousand writes a second; it was 95 here, with some misses beside them. Gets for writes
are a fifth of that, batches a fifth, and system calls a quarter. In a bulk load far more writes share each turn and each sync.

## The disk

With all that the load was no faster, and RocksDB's own log said why: it stopped all writes 103 times in 15 s. The Raft log's small buffers
waited for the one thread that flushes, behind the graph's large ones. With two threads and more buffers the same run had no stop.
They come back when the disk itself is behind.

| On all 32 cores, 1.6 million writes | Links a second, each beside 0.43 objects | Best second, in writes |
|---|---|---|
| One leader in each region | 80,500; 73,700; 64,500 | 164,000 |
| The same, on a later commit | 67,700 | |
| Two | 84,100; 83,700; 81,700 | 243,000 |
| One, with the data in memory and no disk | 88,300 | 192,000 |

## Where the bytes go

The graph is 438 MiB, and all five regions write it to one disk. Each thread's writes, and RocksDB's own log, gave these MiB for one region:

| | Write-ahead log | Flushes of the Raft log | of the graph | Compaction of the Raft log | of the graph |
|---|---|---|---|---|---|
| Before | 1,110 | 460 | 570 | 560 | 1,100 |
| The graph compacts 8 new files at once, not 4, and the log 64, not 32 | 1,060 | the same | the same | 780 for both | |

That took the five regions from 18 GB to 15, and to 12.5 with two leaders in each, whose stores are half the size. On the main job's
traffic, side by side, waiting for 8 files saved 2.0 s of compaction in a leader's 58, and cost 1.6 s on the threads that read.
The load went from 74,000 links a second to 77,700 and 80,600. With two leaders it gave 107,100 once, and then 89,800, 91,400 and 96,100.

| Also tried | Result |
|---|---|
| The log's large entries in RocksDB's blob files, which compaction leaves alone | The log's compaction fell to nothing. But a file stays while one entry in it lives. With one busy shard and a few quiet ones, 10 GB of writes left 4.9 GB on disk, and still growing; or 3.7 GB with more eager collection. Without blobs it was 0.2 GB. Dropped. |
| A thread that reads the keys of each large entry before it is applied | Gets were 46% of the turn thread, and this found 70% of the items. That thread went from 10.3 s to 9.2, the new one took 4.8 s, and the load was no faster: 74,300 and 82,800 links a second, against 76,800. Dropped, with its 250 lines. |
| Loaders that start with four times the window | 83,100 against 77,700 with one leader, but 96,000 against 107,100 with two. It also makes writes wait too long on a slow cluster. Dropped. |
| The graph without a write-ahead log | Not built. A replica's applied index stands in for its commit index after a restart, and a snapshot or a move changes the log and the graph in one batch. All that would need another proof. |
| The Raft log in a store of its own | Not built, for the same reason. It would save the log's flushes and compaction, a quarter of the bytes. |

No test had cut the power under RocksDB itself, so there is now [one that cuts every file back to its last sync](../cli/tests/processes/disk_failures.rs).
It fails if the write-ahead log's syncs are not counted.

## A lone write

It seemed to have gone from 3.5 ms beyond its round trip to 5.6 to 8.1, and we suspected the spacing of packets. Clusters that ran at the
same moment showed otherwise. These are the medians of five regions' p50s, in ms, on a busy machine:

| | Now | Without spacing or rests | The commit that gave 3.5 |
|---|---|---|---|
| On the disk | 5.7 | 5.2 | 6.6 |
| With the data in memory | 4.3 | | 3.9 |

So the code had not changed it; the machine had, and a quieter run gave 3.1 to 4.2. Some 4 ms remain with no disk, part of them in the timers of `liana dev`'s delays.

## A leader's memory

Four leaders with 55 MiB each took the same load side by side. As built, one peaked at 405 MiB; without huge pages, 345; with mimalloc giving pages back
after 10 ms, 341; and with both, 289, for 4% more CPU. CPU is what we are judged by, so none was taken. `MIMALLOC_ALLOW_THP=0` and
`MIMALLOC_PURGE_DELAY=10` do it without a new build.

## What is still short

100,000 links a second are 143,000 writes, with the objects.

- **With one leader in a region, its turn thread** is the limit: it is 99% busy for most of the load, at 6.5 µs a write. Without gets the profile is flat.
- **With two, the one disk** is: it takes 1.5 to 1.8 GB a second, and each byte of the graph still goes to it four times before any compaction.
- **The first three seconds** go to opening windows across the world.
