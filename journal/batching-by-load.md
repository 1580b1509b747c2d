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

MEASURED

## What it costs

Clients that take no tickets get no batching on purpose, so they use more of a leader's CPU than before. Followers also no longer keep their leader's
pace. A leader of one core with many followers gets more packets, and [that once mattered](leaders-pace.md). We have not measured it again.
