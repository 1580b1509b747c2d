# What a write costs

## The problem

Loading the graph into five regions ran at 59,000 links a second, against a target of 100,000. `liana import` ran at 33,600. And a list with an inverse could not quite take 50,000 likes a second. We guessed that RocksDB was too slow for all three, at 60 to 85 µs a write.

The first profile showed otherwise. Under a bulk load, a write took 10 µs of the leader's event-loop thread, and that thread was idle a third of the time. The writes were waiting in flow-control windows.

Unless we say otherwise, the figures are from 10 cores of a busy machine, where runs of the same load vary by a fifth.

## The follower's window

A follower limits its writes in flight, and it divided that window equally among the shards that it was writing to. But a link with an inverse is ordered by either of its two shards. So half of a post's likes go to the post's shard, and the other half keep all the other shards active. The hot shard therefore got only a twentieth of the window.
That was why likes timed out, and not a lack of CPU. Now a shard's queue may use whatever the others leave unused. These figures also include the writer thread that is described below:

| One list, with an inverse | Before | After |
|---|---|---|
| Storing 100,000 likes | 16.3 s | 4.5 s |
| Of 50,000 likes a second | 38,600 taken, p50 3.9 s | all taken, p99 2.1 s |

## The loaders' window

The benchmark's loader added one to its window for each success, and took one off for each failure. On a slow cluster, such a window settles at the size where half of all writes fail. The window of `liana import` was sounder, but it stopped growing at 16,384. Now [both](../clients/rust/src/window.rs) keep as many writes
in flight as the cluster has saved in about the last two seconds. That rule fits a cluster of any speed, and the window closes by itself when nothing is being saved.

The first version of it grew by less than half in each round trip, and so took 5 s of a 15 s load to open. Now a quick answer counts double. Import went to 86,600 rows a second, and to 104,500 on all 32 cores.
The benchmark's threads also had fixed shares of the graph, so Frankfurt finished 3 s before Singapore. They now take slices of the graph as they go.

## The leader's event-loop thread

At this time, one thread applied the writes of all of a node's shards. It spent 35% of its time in gets and 32% in writing batches.

| What we tried | Result |
|---|---|
| Large batches go to [a writer thread](../server/node/src/disk/write_queue/mod.rs), which sorts them, and an iteration collects its writes in a hash map | Kept. A write took 7.7 µs of the event loop instead of 11. The writer thread takes 3.3, so no CPU is saved. |
| The memtable remembers the place of the last insert for each key prefix | Kept, since it is one option. Inserts went from 14.9% to 13.3% of a leader's CPU, in one profile each. |
| A busy shard proposes a log entry every 8 ms, and not in every iteration | Kept, and [later removed](batching-by-load.md). The leaders' CPU fell by 5.6% at 4,000 writes a second, and by 3.7% at 7,500, with both clusters running side by side. We had guessed 17%. |
| Save the graph a second later than the log, so that overwritten keys and completed inverse writes never reach RocksDB | Not built. Fills, snapshots, truncation and restarts would all have to allow for it, to save perhaps a tenth of a leader's CPU. |
| Cache the heads of lists for the writes | Not built. Most of the gets' time goes to searching files, for keys that are new or long untouched. |

The writer thread is hidden behind the storage engine's trait, so the store knows nothing of it. A snapshot of the engine is a position in the writer's queue, and the reader thread waits for that position, so the event loop need not. A small batch is still written directly, so a quiet node wakes no more threads than before.

The 60 to 85 µs of our guess are a leader's whole CPU for a write, at a few thousand writes a second. Here it was 95, with some misses beside the writes. Gets for writes are a fifth of that, batches a fifth, and system calls a quarter. A bulk load is cheaper because far more writes share each iteration and each sync.

## Write stalls in RocksDB

After all that, the load was no faster. RocksDB's own log showed why: it had stopped all writes 103 times in 15 s. The Raft log's small write buffers waited for the single flush thread, behind the graph's large buffers. With two flush threads and more buffers, the same run had no stall.
Stalls come back when the disk itself falls behind.

| On all 32 cores, 1.6 million writes | Links a second, with 0.43 objects for each link | Best second, in writes |
|---|---|---|
| One leader in each region | 80,500; 73,700; 64,500 | 164,000 |
| The same, on a later commit | 67,700 | |
| Two leaders in each region | 84,100; 83,700; 81,700 | 243,000 |
| One leader, with the data in memory and no disk | 88,300 | 192,000 |

## Where the bytes go

The graph is 438 MiB, and all five regions write it to one disk. From the bytes that each thread wrote, and from RocksDB's own log, we got these figures in MiB for one region:

| | Write-ahead log | Flushes of the Raft log | Flushes of the graph | Compaction of the Raft log | Compaction of the graph |
|---|---|---|---|---|---|
| Before | 1,110 | 460 | 570 | 560 | 1,100 |
| The graph compacts 8 new files at once, not 4, and the log 64, not 32 | 1,060 | the same | the same | 780 for both | |

That change took the five regions from 18 GB to 15. With two leaders in each region, whose stores are half the size, it was 12.5. On the feed benchmark's traffic, side by side, waiting for 8 files saved 2.0 s of compaction in a leader's 58 s of CPU, and cost 1.6 s on the reader threads.
The load went from 74,000 links a second to 77,700 and 80,600. With two leaders it gave 107,100 once, and then 89,800, 91,400 and 96,100.

| What else we tried | Result |
|---|---|
| Put the log's large entries in RocksDB's blob files, which compaction does not rewrite | Dropped. The log's compaction fell to nothing, but a blob file stays as long as one entry in it is live. With one busy shard and a few quiet ones, 10 GB of writes left 4.9 GB on disk, and still growing, or 3.7 GB with more eager garbage collection. Without blobs it was 0.2 GB. |
| A thread that prefetches the keys of each large entry before the entry is applied | Dropped, with its 250 lines. Gets were 46% of the event-loop thread, and the prefetch supplied 70% of the items. The event-loop thread went from 10.3 s to 9.2, the new thread took 4.8 s, and the load was no faster: 74,300 and 82,800 links a second, against 76,800. |
| Loaders that start with four times the window | Dropped. It gave 83,100 against 77,700 with one leader, but 96,000 against 107,100 with two. It also makes writes wait too long on a slow cluster. |
| Write the graph without a write-ahead log | Not built. After a restart, a replica uses its applied index as its commit index. And a snapshot or a move changes the log and the graph in one atomic batch. All of that would need a new proof. |
| Keep the Raft log in a store of its own | Not built, for the same reason. It would save the log's flushes and compaction, which are a quarter of the bytes. |

No test had yet simulated a power cut under RocksDB itself, so we added [one that truncates every file to its last sync](../cli/tests/processes/disk_failures.rs). That test fails if the write-ahead log's syncs are not counted.

## The latency of a single write

The time that a single write takes beyond its network round trip seemed to have risen, from 3.5 ms to between 5.6 and 8.1. We suspected the spacing of packets. Clusters that ran at the same moment showed that we were wrong. These are the medians of five regions' p50s, in ms, on a busy machine:

| | Now | Without spaced packets or sleeps between iterations | The commit that gave 3.5 |
|---|---|---|---|
| On the disk | 5.7 | 5.2 | 6.6 |
| With the data in memory | 4.3 | | 3.9 |

So the machine's load had changed the latency, and the code had not. A quieter run gave 3.1 to 4.2. Some 4 ms remain even with no disk, and part of that is in the timers with which `liana dev` delays messages.

## A leader's memory

Four leaders with 55 MiB each took the same load side by side. The unchanged build peaked at 405 MiB. Without huge pages it peaked at 345, with mimalloc returning pages after 10 ms at 341, and with both changes at 289, for 4% more CPU. CPU is our main measure, so we took none of them. `MIMALLOC_ALLOW_THP=0` and
`MIMALLOC_PURGE_DELAY=10` gave those settings without a new build. We have [since changed the allocator](memory-budget.md).

## Why the load still missed its target

A rate of 100,000 links a second means 143,000 writes a second, counting the objects.

- **With one leader in a region, its event-loop thread** is the limit. It is 99% busy for most of the load, at 6.5 µs a write. Apart from gets, the profile is flat.
- **With two leaders, the one disk** is the limit. It takes 1.5 to 1.8 GB a second, and each byte of the graph is still written four times before any compaction.
- **The first three seconds** are spent opening the loaders' windows, over round trips between continents.

[The entry on bulk loads](loading.md) continues this work.
