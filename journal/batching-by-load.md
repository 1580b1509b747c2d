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

A client that takes [tickets](tickets.md) has said that its replies do not wait for each other. **Chosen:** a follower that serves over 100 hits a
millisecond holds ticketed misses and writes for up to 2 ms, and any other miss or write goes at once and takes them along
([coalescer.rs](../crates/node/src/follower/coalescer.rs)). Blocking and pipelined clients are never held. A closed loop that takes tickets can feel it,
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

`make bench` could not be run on that machine. The pairs above used a gap on every packet, and the chosen rule itself has not been measured at the main job's rate.

## What it costs

Clients that take no tickets get no batching on purpose, so they use more of a leader's CPU than before. Followers also no longer keep their leader's
pace. A leader of one core with many followers gets more packets, and [that once mattered](leaders-pace.md). We have not measured it again.
