# What limits a bulk load

## The problem

The feed benchmark's graph loaded into five regions at about 75,000 links a second on 32 idle cores, and the target was 150,000. The rate was the same at 6fd6d29 as with the leader that we had rebuilt since, which suggested a limit outside the leader.
In fact there were two limits at about the same rate, so removing either one alone showed no gain.

## The first limit: replies came in order

`liana bench load` keeps at most 32,768 writes in flight in each region, and it took its replies in order. We wanted to measure their latency apart from any lack of CPU. So we lowered that bound to 2,000, and loaded 6,000 users into five regions, once each way on a shared machine.

| | Writes a second, with 10,000 in flight | Latency of a write | The most that 5 × 32,768 allow |
|---|---|---|---|
| In order | 11,100 | 0.9 s | 127,000 links a second |
| With tickets | 22,300 | 0.45 s | 255,000 |

With replies in order, every write takes as long as the slowest kind, which is a link whose two shards both have distant primaries. `liana import` has always used [tickets](tickets.md), and now the benchmark's loader does too.

**Tickets exposed a flaw in the flow-control window that all loaders share.** On 12 busy cores, the first load with tickets needed 200,000 retries. Each answer made room for another write, so in time the whole window was filled with writes for the slowest shard.
A window that holds two seconds of work for the whole cluster holds ten seconds of work for a fifth of the cluster, and a write times out after five.

| Rule, in a model with one shard of five at a tenth of the others' rate | Longest wait |
|---|---|
| The window counts every write since the oldest unanswered one, but grows with each answer | 8.6 s |
| **The same, but it grows only when its oldest writes are answered** | under 3.2 s |

So [the window](../clients/rust/src/window.rs) now behaves as if replies came in order. Only the bound on memory counts the writes that are really unanswered. `liana import` and `restore` had the same flaw.
The same load, on an even busier machine, then needed 13,000 retries.

## The second limit: the leader's CPU

To apply a write, a leader first reads the rows that the write changes. In a load nearly all of those rows are absent, and each get checked the Bloom filters of up to 24 tables at level 0, with one processor cache miss after
another. The reader threads took two fifths of a leader's CPU. Its one worker was the busiest thread, and over a quarter of the worker's time went to the hash table of prefetched rows.

These are single runs of `liana bench load --users 48000` into one region with `--threads 1 --leader-memory 96MiB`, on an idle virtual machine of 8 cores. Rows 3 and 4 differ only in a setting for the log's flushes, so they show the noise.

| | Links a second | Readers' CPU, s | Worker's CPU, s |
|---|---|---|---|
| 1. Before | 93,200 | 14.9 | 11.9 |
| 2. No get for the time of a link in a short list; prefetched rows found by handle and not by hash; batches of 64 | 123,800 | 10.7 | 9.2 |
| 3. That, with a `MultiGet` as the first pass | 109,500 | 8.3 | 10.3 |
| 4. The same | 137,600 | 7.0 | 8.2 |
| 5. That, looking ahead by 512 KiB and not 8 MiB | 143,000 | 8.2 | 7.9 |
| 6. Row 3 with huge pages for the whole heap | 128,100 | 7.1 | 8.8 |

- **About a quarter of the gets were needless**, by our estimate. A long list has an index from each link's id to its time. We read that index whenever the list's head had already been requested, although most lists are short and have no such index. Now, if the head is known and the list is short, the head gives the answer.
- **`MultiGet` checks one table's filter for many keys at once**, so the cache misses overlap. It cannot batch disk reads across tables, so we use it only as the first pass of [our own batches](disk-reads.md).
  Followers' misses use it too. In three pairs of regions side by side, with and without it, a store read took 15.1 and 15.1, 12.0 and 12.3, and 17.7 and 18.1 µs.
- **The worker mostly waits for memory.** It decoded an entry for the prefetch, and applied that entry only megabytes later, when it had left the processor's cache. It now looks ahead by 1 MiB at most.
- **We did not take huge pages**, because they added 70 to 90 MiB to a leader.

## What is left

The worker's profile is now flat. Copying payloads is a sixth of it, since a write is decoded from its message, encoded into a log entry, decoded again, and encoded into a row. One worker applies about 200,000
writes a second, and the target needs 215,000, averaged over the start and the end of the load too. So a leader needs a second worker to meet the target, and `liana dev` gives it one only on a machine of 60 cores.

On 8 cores, a leader's CPU for a load into five regions fell by a fifth. But the load was no faster, and 6fd6d29 was faster than either build. That machine is short of CPU and writes only about 500 MB a second, so it says little about 32 cores.
Tickets make no clear difference there: alternating runs gave 36,300 and 43,100 links a second with them, and 43,000 and 40,000 without. Tickets do deepen the queues of a starved cluster, which
answered `UNKNOWN` to 1,443 and 299 writes with them, and to 9 and 5 without. The loader sent those writes again. We did not find why they failed.

The five regions also write 13 GB to one disk, which would be 1.7 GB a second at the target rate. [The benchmarks](../docs/benchmarks.md#loading) have the present figures.

`liana import` gives each write a `ONCE` key, which costs one more get and one more row. It needs the key, because a first attempt that arrived late could otherwise undo a later row for the same link.
