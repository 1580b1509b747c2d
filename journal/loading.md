# What limits a bulk load

**Problem.** The main job's graph went into five regions at about 75,000 links a second on 32 idle cores, and the aim was 150,000. The rate was the same at 6fd6d29 and with
a leader that had been rebuilt since, which suggested a limit outside the leader. There were two limits of about the same height, so removing either alone showed nothing.

## Replies came in order

`liana bench load` keeps at most 32,768 writes unanswered in each region, and took its replies in order. To measure their latency apart from any lack of CPU, we lowered
that bound to 2,000 and loaded 6,000 users into five regions, once each on a shared machine.

| | Writes a second, with 10,000 in flight | So each took | The most that 5 × 32,768 allow |
|---|---|---|---|
| In order | 11,100 | 0.9 s | 127,000 links a second |
| With tickets | 22,300 | 0.45 s | 255,000 |

In order, every write takes as long as the slowest: a link whose two shards are both far away. `liana import` has always taken tickets, and now the benchmark's loader does too.

**Tickets exposed a flaw in the window that all loaders share.** On 12 busy cores, the first load with tickets needed 200,000 retries. Each answer made room for another write, so
the whole window gathered on the slowest shard. A window of two seconds of the cluster's work is ten seconds of work for a fifth of it, and a write has five.

| Rule, in a model with one shard of five at a tenth of the others' rate | Longest wait |
|---|---|
| The window counts every write since the oldest unanswered one, but grows with each answer | 8.6 s |
| **It also grows only as it slides past answered writes** | under 3.2 s |

So [the window](../clients/rust/src/window.rs) now behaves as if replies were in order, and only the bound on memory counts the writes that are really unanswered. `liana import` and `restore` had the same flaw.
The same load, on an even busier machine, then needed 13,000 retries.

## The leader's CPU

Applying a write first reads the rows that it changes. In a load nearly all of them are absent, and each get checked the Bloom filters of up to 24 tables at level 0, one cache miss after
another. The readers were two fifths of a leader. Its one worker was the busiest thread, and over a quarter of that went to the hash table of prefetched rows.

These are single runs of `liana bench load --users 48000` into one region with `--threads 1 --leader-memory 96MiB`, on an idle virtual machine of 8 cores. Rows 3 and 4 differ only in a setting of
the log's flushes, so they show the noise.

| | Links a second | Readers' CPU, s | Worker's CPU, s |
|---|---|---|---|
| 1. Before | 93,200 | 14.9 | 11.9 |
| 2. No get for the time of a link in a short list; rows reached by handles; batches of 64 | 123,800 | 10.7 | 9.2 |
| 3. That, with a `MultiGet` as the first pass | 109,500 | 8.3 | 10.3 |
| 4. The same | 137,600 | 7.0 | 8.2 |
| 5. That, looking ahead by 512 KiB and not 8 MiB | 143,000 | 8.2 | 7.9 |
| 6. Row 3 with huge pages for the whole heap | 128,100 | 7.1 | 8.8 |

- **About a quarter of the gets were needless**, by our estimate. A link's time was read whenever its list's head had already been requested, although most lists have no times. Now a known short head answers for them.
- **`MultiGet` checks one table's filter for many keys at once**, so the cache misses overlap. It cannot batch reads of the disk across tables, so it is only the first pass of [our own batches](disk-reads.md).
  Misses use it too. Two regions side by side, with and without it, spent 15.1 and 15.1, 12.0 and 12.3, and 17.7 and 18.1 µs on a store read.
- **The worker mostly waits for memory.** An entry was decoded, and applied only megabytes later. It now looks ahead by 1 MiB at most.
- **Huge pages** were not taken: they added 70 to 90 MiB to a leader.

## What is left

The worker's profile is now flat. Copying payloads is a sixth of it, since a write is decoded from its message, encoded into an entry, decoded again and encoded into a row. One worker applies about 200,000
writes a second, and the aim is 215,000 with the start and the end of the load included. So a leader needs a second worker for it, which `liana dev` gives only on a machine of 60 cores.
On 8 cores, a leader's CPU for five regions fell by a fifth, but the load was no faster, and 6fd6d29 was faster than either build. That machine is short of CPU and writes about 500 MB a second, so it says little about 32 cores.
Tickets make no clear difference there: 36,300 and 43,100 links a second with them, and 43,000 and 40,000 without, in turn. They do deepen the queues of a starved cluster, which
answered `UNKNOWN` to 1,443 and 299 writes with them, and to 9 and 5 without. Those were sent again. We did not find why they failed.
The five regions also write 13 GB to one disk, which is 1.7 GB a second at the aim. [The benchmarks](../docs/benchmarks.md#loading) have the present figures.

`liana import` gives each write a `ONCE` key, which costs a get and a row more. It needs the key, because a first attempt that arrived late could otherwise undo a later row for the same link.
