# Writes that failed in a flood

## The problem

[Larger write buffers](sizing-the-store.md#the-failed-writes) took the flood of `make bench-deep` from 25,000 to 41,000 writes a second, but 1,976 to 6,742 writes then failed, where none had before.
The benchmark showed only its last error. Once it counted each, **every failure in our runs was `UNKNOWN`**: the write had been accepted, and had timed out in its shard's log. Some of those runs had no stall at all.

The flood keeps 24,576 writes in flight, which at 41,000 a second is a mean wait of 0.6 s. So there was time enough, if all writes had waited alike. There were two causes.

1. **Each of 16 workers had a sixteenth of the lookups at the disk**, and of the memory for prefetches. A stall of RocksDB had held up all shards together. A busy disk served them equally, whatever their traffic, so the whole backlog gathered at the busiest.
2. **Nothing bounded a shard's queue by time.** The leader's limits are in bytes, and allow seconds of work. The follower's window is for all shards together, and never falls below 2,048 writes.

## Shares that follow the backlog

| Option | Verdict |
|---|---|
| Lend a worker whatever the others leave unused | Not built. When the disk is the limit nothing is unused, and the backlog gathers as before. |
| Serve the oldest lookups first | Not built. It needs one queue for all workers, and one flooded shard would delay every other. |
| **A quarter is divided equally, and the rest by each worker's backlog of log** | [Chosen](../core/store/src/prefetch_shares.rs). It takes one lock on each tick, and the node's limits still hold. |

## A window for a shard that is behind

| Option | Verdict |
|---|---|
| The primary refuses writes while its backlog is old | Not built, although only it knows the backlog. A refused write can be overtaken by a later one to the same item, and must then fail. Followers would also send every held write again on each tick. |
| The follower judges by its oldest write in flight | Not built. One write that waits for a lock, or for a lost shard, would hold back all others. |
| **The follower judges by the latest write that has been answered** | [Chosen](../core/follower/src/writes/shard_window.rs). The excess waits in the follower, in order, and can be refused. |

A story offers one shard 24,000 writes in 12 s, in the simulator, with slow reads at every replica.

| Reads take; memory for prefetches | Without the window: saved, `UNKNOWN` | With it: saved, refused, `UNKNOWN` |
|---|---|---|
| 300 ms; 256 KiB | 24,000, 0 | 19,405, 4,595, 0 |
| 150 ms; 32 KiB | 21,600, 2,400 | 17,135, 6,865, 0 |
| 400 ms; 256 KiB | 11,072, 12,928 | 14,063, 9,937, 0 |
| 250 ms; 32 KiB | 6,000, 18,000 | 9,757, 14,243, 0 |

**The first row is the price.** A burst that would just have ended inside its deadlines is now partly refused, because a write may wait about 3 s in all, and not 4.5. No follower can know that the burst is about to end.
A shard whose queue stays under 1.4 s never gets a window. And a disk that stops for seconds still leaves the writes that it had accepted `UNKNOWN`.

## What failed

- **A window from 0.7 s on** refused 2,088 writes of a flood that failed none without it, in one run each. It now begins at 1.4 s.
- **Sending a write with the usual 1.4 s left** still gave 18 `UNKNOWN`s, since its inverse can wait in a second queue. Such writes now need 2.4 s.
- **Starting afresh on each new route** left 14,224 `UNKNOWN`s in the last row. A replica that is behind is no longer current, so followers change their source, and each change sent their whole queue. Only a new primary lifts the window now. Samples also overlap since then, which was not measured apart.
- **Setting the window to the measured rate** kept six followers' waits at 4 to 6 s in a model. Their writes pass in convoys, so each in turn saw the shard's whole rate. A slow sample may now only lower the window.

The followers' windows do not become equal. In that model they settled between 202 and 1,102 writes.

## The wait to aim for

A window starves if it aims for less than the wait that the leader's other shards cause. So we ran the flood on five busy cores, with `SCALE=256 FOLLOWERS=6 FLOOD_THREADS=16`, where the mean wait is 0.8 to 1.2 s.
Each run made 300,000 to 440,000 writes. Runs with a second in which nothing was saved are left out: every variant had some, and we did not find whether the shared disk caused them.

| | `OVERLOADED` in each run | `UNKNOWN` | The story's last row: saved |
|---|---|---|---|
| Before these changes | None | 0 in eight runs; 132, 720, 1,438 | 6,000 |
| Made at 1.4 s; aims for 0.7, and shrinks above that | 83, 13, 237, 76 | None | 10,086 |
| Made and shrunk at 1.4 s; aims for 1.0 | 31, 72, 46 | 46 in one run | 8,927 |
| **The same, and a slow sample leaves half of the writes that were in flight** | 32, 36, 25 | None | 9,757 |
| The same, but it aims for 1.4 s | 3, 0, 0 | None | 7,535 |

The last row is better in this flood, and worse under a lasting overload. Its queue comes too near the 1.9 s after which a replica is no longer current. With aims of 1.2 and 1.3 s, two of twelve variants of the story had `UNKNOWN`s again.

The shares' own gain is not well measured. In the one quiet pair of runs on 16 cores, the slowest write took 1.4 s at 36,000 a second with them, and 2.6 s at 27,000 without.
A disk whose every write takes over 1.4 s looks like a queue, and leaves each follower 64 writes in flight to a shard.

[A later fix](bugs/links-between-flooded-shards-time-out.md) changed the aim to 0.8 s, and holds writes back as soon as a sample is overdue. [Another](bugs/waiting-writes-hold-back-their-shard.md) added barriers, and a window for each second shard.

## The other floods, against d8c3579b

**These runs do not show that the floods are no worse.** They shared five cores of a machine whose load average was 150, and only d8c3579b had link-time optimization. Only `make measure-overload` has been repeated on an idle machine.

`make measure-neighbours` ran once for both builds at the same time, with 5 s for each of its first 17 neighbours. No read was refused, and nine neighbours left both builds 100% on time.

| On time beside | d8c3579b | dfe2c5e0 |
|---|---|---|
| A crawler at the highest priority | 100% | 99.36% |
| A crawler that keeps reconnecting | 100% | 97.01% |
| Ranges of 62 MiB on 10 connections | 94.29% | 94.80% |
| Pages at offset 100,000 | 97.57% | 96.83% |
| Merges into 1 MiB | 99.89% | 99.63% |
| Small writes on 20 connections | 99.81% | 100% |
| Reads of the change feed, on one connection and on 50 | 100%, 100% | 99.65%, 99.49% |

`make measure-overload` ran once for each, in turn, with 12,000 users and 140,000 renders a second. **834ecf04 kept 10,700 a second on time, and d8c3579b 49,200.** Neither recovered afterwards, even at 49,000 a second, so the machine's other work may have decided it. A second pair did not finish.

On an idle machine, that gap was gone. The builds alternated, with `USERS=12000`, two server cores and floods of 10 s.

| Renders a second | d8c3579b | 292b99a3 |
|---|---|---|
| The highest rate, by a short search | 164,051, 136,504, 194,363 | 169,033, 151,090, 156,795 |
| On time, of 140,000 | 132,945, 129,027, 131,926 | 139,898, 139,972, 140,142 |
| On time, of 360,000 | 83,207, 57,754, 65,317 | 92,530, 97,850, 102,927 |
| Seconds to recover from that | 2, 4, 5 | **6**, 1, 2 |

Under the larger flood, both miss the target of 80% of the highest rate: 292b99a3 keeps 55% to 66%, and d8c3579b 34% to 51%.
