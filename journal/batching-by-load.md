# Batching by load

**Problem.** To save CPU, loops slept between turns ([pacing](pacing.md), [the leader's pace](leaders-pace.md)). Seven delays had come to
interact. They began as soon as a turn found three messages, which four blocking clients cause. A miss then took 6 to 9 ms on a server that was
mostly idle, and throughput fell by half from two clients to four. The test for whether a rest paid asked whether it had gathered work. Clients that
are all waiting for that very rest pass this test.

## What each delay was worth

We removed the sleeps, and then put each delay back alone, as a setting of a trial build. Two clusters ran side by side on a shared machine, each of
three regions with one thread for each node. One region got 60,000 renders a second with a write for every 100 reads, which is about what a leader
sees in the main job (`liana bench run --users 5000 --regions virginia --route --threads 2 --reads-per-write 100 --rate 60000`). Each row is one pair
of runs, in cores. Two identical clusters differed by 2% in all, and by 11% at the leader.

| Delay | That region's leader, without and with | All nine nodes | Its price |
|---|---|---|---|
| The leader's turns are 2 ms apart | 0.78, 0.49 | 2.14, 1.80 | Every client waits. p99 went from 4 ms to 10. |
| A follower's packets are 2 ms apart | 0.91, 0.72 | 2.46, 2.19 | p99 went from 4.5 ms to 6.8. |
| A busy shard makes an entry every 8 ms | 0.56, 0.55 | 1.74, 1.72 | Up to 8 ms on a write. |
| Packets and syncs are up to 20 ms apart, where commits cross regions | 0.66, 0.62 | 2.18, 1.85 | The median write, which queues on its connection, went from 365 ms to 455. |

So batching only what arrives while a thread is busy costs a sixth of the main job's CPU: at 60% busy, a thread's batches are small. The slots
for entries had seemed worth 5%, and were worth nothing once packets were spaced. They are gone, as are the sleeps, the wait for reads, and the
pace of syncs within a region.

## Who may be made to wait

Most of that sixth can be had at the follower, which unlike the leader knows who is asking. We looked for a rule that would tell a closed loop
from an open one by watching, and rejected three on paper.

- **By the rate of misses.** Four blocking clients miss as often as a follower in the main job does.
- **By whether requests go on arriving during the wait.** Writers whose replies take 1 ms arrive in the second half of a 2 ms wait, and look open.
- **By trying both and comparing rates.** It needs trials of 100 ms, which a closed loop would feel in its 99th percentile for ever.

A client that takes [tickets](tickets.md) has said that its replies do not wait for each other. **Chosen at first:** a follower that serves over 100 hits a
millisecond holds ticketed misses and writes for up to 2 ms, and any other miss or write goes at once and takes them along.
[That rule has since changed.](#the-first-rule-did-nothing-in-the-main-job) Blocking and pipelined clients were never held. A closed loop that takes tickets can feel it,
but only above 100,000 hits a second.

The spacing between regions stays, since it is worth a sixth too. A lone write never waits for it, but a closed loop of writers on a busy cluster does.

The share of a turn that goes to a backlog of log entries ([why it exists](changes-under-a-flood.md)) is still needed, because a worker has
both misses and entries. It no longer has a state or a timer: it is three times what the rest of the turn took.

## Measured

All of these are single runs on a machine of 32 cores whose load average was 110 to 290, and where an fsync took 1 to 3 ms.

`make measure-miss` gave a median of 0.40 ms and 0.49 ms in two runs, with eight blocking clients.

`make compare-blocking`, in commands a second:

| Clients | 1 | 2 | 4 | 8 | 16 | 32 | 64 | 128 | 256 |
|---|---|---|---|---|---|---|---|---|---|
| Liana | 546 | 1,357 | 2,304 | 3,173 | 3,630 | 6,022 | 8,750 | 13,501 | 28,071 |
| PostgreSQL | 1,537 | 3,045 | 3,822 | 2,914 | 3,615 | 4,808 | 5,636 | 10,774 | 8,584 |

Throughput no longer falls as clients are added. But with four clients or fewer PostgreSQL is well ahead, and in an earlier run it was ahead at 16 and 64
too. We guessed that RocksDB's appends make a dearer fsync than PostgreSQL's overwrites, and on this disk they do not: 2.6 ms for both. A trace
shows one fsync for each write. What differs is that a write wakes about ten threads in Liana and two in PostgreSQL, and on so busy a machine each
wake-up waits for a core. A write of an item that its follower does not hold also makes a second round trip, to ask for the watermark.
[A later entry](lone-write.md) removes most of that, and shows that the first guess was right after all.

## The first rule did nothing in the main job

The pairs above put a gap on every packet, and we merged the chosen rule without measuring it at the main job's rate. That was a mistake.
When `make bench` did run, b42b025 gave 0.67 times the renders for each core of 6fd6d29. The main job's writes come on connections
without tickets, and each of them ended the wait, so packets were hardly ever held.

Each row below is the median of 17 runs, one on each of 17 virtual machines, in rotating order. One region served 100,000 renders a second
(`liana bench run --users 48000 --route --reads-per-write 100 --rate 100000`). 6fd6d29 took 16 to 23 µs in the same trial.

| Rule | Servers' CPU for a render, µs | Range | Typical p99, ms |
|---|---|---|---|
| 2 ms, and a blocking job goes at once | 30.4 | 27.8 to 32.6 | 7 to 12 |
| 5 ms, and a blocking job goes at once | 30.7 | 29.2 to 33.1 | 7 to 12 |
| **5 ms, and a blocking job waits too** | 24.0 | 18.7 to 28.4 | 14 to 20 |
| The same, with `MultiGet` for a store in the page cache | 26.0 | 17.4 to 29.5 | 14 to 20 |

**Chosen:** a follower holds all small packets for up to 5 ms while it serves over 100 hits a millisecond and most of its jobs have tickets
([coalescer.rs](../server/node/src/follower/coalescer.rs)). A follower whose clients mostly block still holds nothing. The price is that a
blocking client waits up to 5 ms when it shares a busy follower with clients that take tickets.

We had first suspected the allocator and huge pages, and then the leader's smaller cache of items. Restoring either changed nothing that we could measure.
The rest of the gap is in the leader's readers, at about 7 µs for a render against 3. A profile shows nine times the time in Bloom filters.
A leader of 109 MiB now has write buffers of 16 MiB, so it flushes about once a second, and up to 24 tables wait at level 0, as if in a bulk load.
6fd6d29 had far larger buffers, outside its setting. That was [mostly not the cause](waking-threads.md).

## What it costs

Followers whose clients take no tickets do no batching on purpose, so they use more of a leader's CPU than before. Followers also no longer keep their leader's
pace. A leader of one core with many followers gets more packets, and [that once mattered](leaders-pace.md). We have not measured it again.
