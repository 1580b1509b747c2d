# Fuller entries, and rows read at the last moment

## The problem

After [the first round of savings](write-cost.md), a write still cost each replica 60 to 70 µs, and we aimed at 35. **These changes save about a seventh, and the target is still missed.**

## How we measured

The load is that entry's open-loop writes: 10,000 a second for 8 s, to three regions with 12 shards, on a graph of 109 MiB. Each leader has one worker and 109 MiB, as in the feed benchmark.
All nodes shared four cores of a machine whose load average was 100 to 300, and the builds had no LTO. Variants of one build alternated, with switches that we have since removed.

The machine's speed drifted by a tenth between runs. No change here touches the followers, so we also give a leader's CPU as a multiple of the three followers' in the same run.

## What each change gains

The second row adds its change to the first.

| Change | µs without | µs with | Multiple without | Multiple with |
|---|---|---|---|---|
| Entries are made just before the paced packets leave | 61.4, 65.5, 69.2 | 61.5, 60.7, 66.9 | 1.22, 1.25, 1.23 | 1.17, 1.17, 1.21 |
| Files are written through 64 KiB, and not 1 MiB | 61.5, 60.7, 66.9 | 64.8, 66.9, 55.6 | 1.17, 1.17, 1.21 | 1.15, 1.15, 1.16 |

The next changes concern one leader alone. So one leader of the three went without the change, in each region in turn, while the other two had it.

| Change | µs without | µs with, at the same moment |
|---|---|---|
| The worker reads an entry's rows from memory, once it is committed | 61.0, 62.9, 62.2 | 56.9, 57.6, 58.6 |
| Of that, waiting for the commit | 60.9, 65.7, 62.2 | 59.1, 63.4, 60.7 |
| A memtable prefetches the memory of its next rows | 59.3, 58.1, 51.7 | 57.3, 57.1, 52.1 |

All of them together, with local commits, took 65.6, 60.7 and 60.3 µs against 76.0, 76.9 and 70.3. The multiples were 1.17, 1.16 and 1.16 against 1.33, 1.29 and 1.32, and the peaks of resident memory 8 MiB lower.
An object's median was then 169, 164 and 162 ms against 163, 164 and 155. We think that the primary's own sync now counts a little later, but did not trace it.
Loading half of the graph into the three regions took 5.2 and 5.9 s, against 5.7 and 5.3.

**Entries.** A busy leader already kept its packets to other regions 16 to 20 ms apart, but made an entry whenever a write arrived. Now it [holds the commands](../core/store/src/store/held_proposals.rs) until the packet is due.
For that, all of a node's [pacers](../server/node/src/pacing.rs) keep step on its clock. An entry then had 22 writes, and 5% fewer bytes crossed between regions.
Before local commits, it cost no latency: an object's median was 231, 232 and 241 ms without it, and 227, 234 and 235 with it. An earlier trial had used a timer of its own, and had added 10 ms.

**Syncs** keep step too, and begin just early enough to end before the packets leave. With a fixed lead of half a gap, and the stores on a tmpfs, an object's median was 132, 131, 129, 130 and 131 ms.
With a lead that follows the disk it was 129, 130, 127, 128 and 130. Three earlier pairs gave 136, 128 and 134 against 125, 133 and 132. These runs had [local commits](../core/consensus/src/replication/announcements.rs), and 4,000 or 5,000 writes a second.

**The buffer.** The flushes' threads took 7.0, 5.7 and 7.9 µs without it, and 5.2, 5.3 and 4.5 with it. Much of the difference was in the kernel, which clears large pages for a large write. That is slow in a virtual machine, so other machines may gain less.

**Rows.** An entry used to be decoded, and its rows read by another thread, as soon as it was appended. By its commit, 100 ms later, all of that had left the processor's cache.
Now the worker does both at the commit, [as long as the rows are in memory](../core/state/src/prefetch/memory_tries.rs). A store on disk still reads early, since there the wait is worth hiding.
Our first rule paused for 256 entries after any row that was not in memory. But each new table causes one such failure, so the readers kept two fifths of their work. The pause now grows and shrinks.
With the first rule, loading the graph into one region took 4.3, 5.6 and 5.7 s, against 5.8, 6.4 and 5.5 without it and the smaller buffer. A lone write took 8 to 10 ms with either, on that busy disk.

## What we tried or weighed, and left

| Idea | Finding |
|---|---|
| The allocator keeps freed memory for 4 or 10 s, so that a new memtable needs no page faults | 68.3 and 67.9 µs against 70.8 and 72.0 with 10 s, and nothing that we could see with 4 s. A pool of blocks would do the same, but both keep more memory resident. |
| Huge pages for the leader's heap | The allocator's purges left only 2 MiB of them, so the trial showed nothing. |
| One row of `ONCE` keys for an entry | Not built. A retry must find its row, which takes an index of about 8 bytes a key in memory, where the filter takes 2. |
| Shorter heads for long lists | Not built. We estimate a gain of 5%, but a miss for more than a few links would become a scan. |
| No compression of new tables | Not built. It takes 4% here, mostly on random payloads. Real ones would then write far more bytes. |
| No padding of the outbox in format 11 | Not built. Only a refused write pays for it, and the code must stay for as long as format 10 is served. |

## What remains

These are the rows of 19 MB of a real write-ahead log. The feed's rows and the counters were already written once for an entry or a batch.

| For each `ONCE` key, of which a write has about 1.2 | Rows | Bytes |
|---|---|---|
| Lists' heads | 0.82 | 701 |
| Raft entries, and the feed | 0.04 each | 326 and 276 |
| Objects | 0.30 | 204 |
| The key itself | 1 | 40 |
| The outbox's rows, their deletions, and cursors | 0.74 | 48 |
| Link rows, and all counters | 0.3 | 18 |

So **the bytes to disk have not fallen**: about 2.0 KB of log and 1.1 KB of flushes. On a graph of 438 MiB they grew to 2.5 and 1.6 KB within a minute, and compactions added 1.0 to 2.5 KB and 7 to 17 µs. Only [another log](one-log.md), or heads that are not rewritten, would change that much.

Of a leader's time, the memtables and RocksDB's batches take about 14%, the kernel's part of the log and its syncs 11%, flushes 10%, gets 9%, and sockets and wake-ups 7%.
Those alone are above the floor of 17 µs that we had assumed. The other half is spread over decoding, applying, allocation, Raft and the streams, where no function has over 1.5% but `memmove`.
