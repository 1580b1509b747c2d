# Resting between turns

These rests have since been removed: see [batching by load](batching-by-load.md).

**Problem.** At 20,000 renders/s in a region, a third of a leader's time was in the kernel: waking up, system calls
and a sync for nearly every write. Turns batch by themselves only on a thread that is saturated, and we are judged
by CPU used, at a rate where most threads are not.

**Tried**, in one region with 100 reads for each write (which gives one leader the writes of five regions). The
figures are µs of CPU for each render. The machines were shared, and runs differ by up to a quarter.

| Leader, at 80,000 renders/s | µs | Write p50, ms |
|---|---|---|
| No rest | 21.9, 22.0 | 6.2, 3.3 |
| Turns 0.5 ms apart, syncs 2 ms | 17.2, and a run that fell behind | 9.2 |
| **Turns 1 ms apart, syncs 3 ms** | 11.7, 15.7, 15.9, 16.4 | 6.7 to 16 |

| Follower, at 30,000 renders/s from a client that does not batch | 4 connections | 32 connections |
|---|---|---|
| No rest | 24.0, 25.5 | 37.5, 34.6 |
| **Turns 0.5 ms apart** | 17.7, 16.6 | 30.1, 24.3 |
| Turns 1 ms apart | 16.6, 19.9 | 25.3, 23.5 |

With a client that batches every 0.5 ms by itself, a follower's rest gained nothing.

**What it costs elsewhere.** A fixed rest would hold a lone client to a thousand misses a second. So a loop rests only
while rests gather work, and tries again every 100 ms. A follower never rests for hits alone. A leader first
needed eight messages in a turn to rest; three cut its CPU by a fifth at 10,000 renders/s, and changed nothing at 1,000.

**Longer turns, once hits no longer waited for misses** ([tickets](tickets.md)). Three regions on twelve cores, at 260,000 renders/s, with
the setting changed between trials on one running cluster. Two trials of each, in cores for each node:

| Leader's turn, follower's | Leader | Follower | p50, p99 in ms |
|---|---|---|---|
| 1 ms, 0.5 ms | 0.64, 0.68 | 0.43, 0.43 | 4, 13 |
| **2 ms, 0.5 ms** | 0.59, and 0.79 in a disturbed trial | 0.44, 0.46 | 5, 19 |
| 4 ms, 0.5 ms | 0.57, 0.58 | 0.44, 0.44 | 5, 24 |
| 4 ms, 2 ms | 0.62, 0.62 | 0.39, 0.39 | 7, 30 |

On machines of one core, 3 ms took a leader's machine from 68% busy to 61%, and 6 ms to 57%. We took 2 ms for leaders. Longer, or any
more for followers, is paid for by clients that take their replies in order, on every round. Later, small machines were let go [up to 6 ms](leaders-pace.md).

**Also tried, on the leader.**

- Reading the store on the turn thread, to save the hand-over: no less CPU (15.0 against 15.1), and the one thread
  saturated at a rate that two carried. Dropped.
- RocksDB's settings, against 17.5: no block cache 16.6, HyperClockCache 17.5, twice the block cache 17.4, blocks of
  2 KiB uncompressed 16.8, a write buffer of 8 MiB 22.0. Only the last is beyond the noise. A get takes about 8 µs,
  spread over a dozen waits for memory, and no setting removes them. The way to spend less is to miss less.
  That proved wrong: see [what a read of the store costs](store-reads.md).
