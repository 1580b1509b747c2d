# Sleeping between iterations to form larger batches

*These sleeps no longer exist. They were replaced by [batching by load](batching-by-load.md).*

## The problem

At 20,000 renders/s in a region, a leader spent a third of its time in the kernel: waking up, making system calls, and syncing for nearly every write. An event loop forms batches by itself only when its thread is saturated. But our measure is the
CPU that is used, at a rate where most threads are not saturated.

## What we tried

We made each event loop sleep, so that its iterations were a minimum time apart. We tested this in one region with 100 reads for each write, which gives one leader as many writes as five regions would. The figures are µs of CPU for each render. The machines were shared, and runs differ by up to a quarter.

| Leader, at 80,000 renders/s | µs | Write p50, ms |
|---|---|---|
| No sleep | 21.9, 22.0 | 6.2, 3.3 |
| Iterations 0.5 ms apart, syncs 2 ms | 17.2, and a run that fell behind | 9.2 |
| **Iterations 1 ms apart, syncs 3 ms** | 11.7, 15.7, 15.9, 16.4 | 6.7 to 16 |

| Follower, at 30,000 renders/s from a client that does not batch | 4 connections | 32 connections |
|---|---|---|
| No sleep | 24.0, 25.5 | 37.5, 34.6 |
| **Iterations 0.5 ms apart** | 17.7, 16.6 | 30.1, 24.3 |
| Iterations 1 ms apart | 16.6, 19.9 | 25.3, 23.5 |

If the client itself sent batches every 0.5 ms, the follower gained nothing by sleeping.

## Protecting a single client

A fixed sleep would limit a single client to a thousand misses a second. So a loop slept only as long as its sleeps gathered work, and it tried sleeping again every 100 ms. A follower never slept if it had only hits to serve. At first a leader slept only after an iteration with
eight messages. Lowering that to three cut its CPU by a fifth at 10,000 renders/s, and changed nothing at 1,000.

## Longer sleeps, once hits no longer waited for misses

[Tickets](tickets.md) made longer sleeps affordable. We ran three regions on twelve cores, at 260,000 renders/s, and changed the setting between trials on one running cluster. There were two trials of each setting, and the figures are cores for each node.

| Time between iterations: leader, follower | Leader | Follower | p50, p99 in ms |
|---|---|---|---|
| 1 ms, 0.5 ms | 0.64, 0.68 | 0.43, 0.43 | 4, 13 |
| **2 ms, 0.5 ms** | 0.59, and 0.79 in a disturbed trial | 0.44, 0.46 | 5, 19 |
| 4 ms, 0.5 ms | 0.57, 0.58 | 0.44, 0.44 | 5, 24 |
| 4 ms, 2 ms | 0.62, 0.62 | 0.39, 0.39 | 7, 30 |

On machines of one core, 3 ms took a leader's machine from 68% busy to 61%, and 6 ms took it to 57%. We chose 2 ms for leaders. A longer time for leaders, or any longer time for followers, delays every round of a client that takes its replies in order. Later we let small machines go [up to 6 ms](packet-pacing.md).

## What else we tried on the leader

- We read the store on the event-loop thread, to save the hand-over to a reader thread. It used no less CPU (15.0 against 15.1), and the one thread saturated at a rate that two had carried. We dropped it.
- We changed RocksDB's settings. Against a baseline of 17.5, no block cache gave 16.6, HyperClockCache 17.5, twice the block cache 17.4, uncompressed blocks of 2 KiB 16.8, and a write buffer of 8 MiB 22.0. Only the last is beyond the noise. We concluded that a get takes about 8 µs,
  spread over a dozen waits for memory that no setting removes, and that the only way to spend less was to miss less. That conclusion [proved wrong](store-reads.md).
