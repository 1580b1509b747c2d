# Batching by load, and not by sleeping

## The problem

To save CPU, our event loops slept between iterations ([the first sleeps](pacing.md), [the pacing of packets](packet-pacing.md)). In the end seven separate delays interacted. They began as soon as an iteration found three messages, which four blocking clients are enough to cause.
A miss then took 6 to 9 ms on a server that was mostly idle, and throughput fell by half between two clients and four.

A loop decided whether sleeping was worthwhile by checking whether the last sleep had gathered work. That test was flawed: clients that are all waiting for that very sleep to end also pass it.

## What each delay was worth

We removed the sleeps, and then put each delay back alone, as a setting of a trial build. Two clusters ran side by side on a shared machine, each with three regions and one thread for each node. One region got 60,000 renders a second with a write for every 100 reads, which is about what a leader
sees in the feed benchmark (`liana bench run --users 5000 --regions virginia --route --threads 2 --reads-per-write 100 --rate 60000`). Each row is one pair of runs, and gives the cores used without and with the delay. Two identical clusters differed by 2% in all, and by 11% at the leader.

| Delay | That region's leader, without and with | All nine nodes | Its cost in latency |
|---|---|---|---|
| The leader's iterations are 2 ms apart | 0.78, 0.49 | 2.14, 1.80 | Every client waits. p99 went from 4 ms to 10. |
| A follower's packets are 2 ms apart | 0.91, 0.72 | 2.46, 2.19 | p99 went from 4.5 ms to 6.8. |
| A busy shard proposes a log entry every 8 ms | 0.56, 0.55 | 1.74, 1.72 | Up to 8 ms on a write. |
| Packets and syncs are up to 20 ms apart, where commits cross regions | 0.66, 0.62 | 2.18, 1.85 | The median write, which queues on its connection, went from 365 ms to 455. |

So if a thread batches only what arrives while it is busy, the feed benchmark uses a sixth more CPU, because a thread that is 60% busy forms small batches. Proposing entries only every few milliseconds had seemed to be worth 5%, but it was worth nothing once packets were spaced.
We removed it, and also the sleeps, the wait for reads, and the pacing of syncs within a region.

## Which clients may be made to wait

Most of that sixth can be saved at the follower, which, unlike the leader, knows who is asking. A delay costs an open-loop client only latency, but it costs a closed-loop client throughput. We looked for a rule that would tell the two apart by observing the traffic, and rejected three on paper.

- **By the rate of misses.** Four blocking clients miss as often as a whole follower does in the feed benchmark.
- **By whether requests go on arriving during the wait.** Closed-loop writers whose replies take 1 ms send again in the second half of a 2 ms wait, and so look like an open loop.
- **By trying both and comparing the rates.** That needs trials of 100 ms, which a closed loop would see in its 99th percentile for ever.

A client that uses [tickets](tickets.md) has declared that its replies do not wait for each other. **Our first rule** used that. A follower that served over 100 hits a millisecond held ticketed misses and writes for up to 2 ms. Any other miss or write was sent at once, and took the held ones along.
Blocking and pipelined clients were never held. A closed loop with tickets could notice the delay, but only above 100,000 hits a second. [That rule has since changed.](#the-first-rule-did-nothing-in-the-feed-benchmark)

We kept the spacing of packets between regions, since it also saves a sixth. A single write never waits for it, but a closed loop of writers on a busy cluster does.

A worker handles both misses and log entries, so it still needs to reserve part of each iteration for a backlog of entries ([why](changes-under-a-flood.md)). That rule no longer has any state or timer. The backlog may take three times as long as the rest of the iteration took.

## Measurements with blocking clients

All of these are single runs on a machine of 32 cores whose load average was 110 to 290, and where an fsync took 1 to 3 ms.

With eight blocking clients, `make measure-miss` gave a median of 0.40 ms and 0.49 ms in two runs. `make compare-blocking` gave these commands a second:

| Clients | 1 | 2 | 4 | 8 | 16 | 32 | 64 | 128 | 256 |
|---|---|---|---|---|---|---|---|---|---|
| Liana | 546 | 1,357 | 2,304 | 3,173 | 3,630 | 6,022 | 8,750 | 13,501 | 28,071 |
| PostgreSQL | 1,537 | 3,045 | 3,822 | 2,914 | 3,615 | 4,808 | 5,636 | 10,774 | 8,584 |

Throughput no longer falls as clients are added. But with four clients or fewer PostgreSQL is well ahead, and in an earlier run it was ahead at 16 and 64 too. We guessed that an fsync costs more after RocksDB's appends than after PostgreSQL's overwrites, but on this disk both took 2.6 ms. A trace
showed one fsync for each write. The difference that we did find is that a write wakes about ten threads in Liana and two in PostgreSQL, and on so busy a machine each wake-up waits for a core. Also, if the follower does not hold the written item, it makes a second round trip to ask for the watermark.
[A later entry](single-write-latency.md) removes most of those costs, and shows that our first guess was right after all.

## The first rule did nothing in the feed benchmark

The pairs of runs above delayed every packet, and we merged the narrower rule without measuring it at the feed benchmark's rate. That was a mistake.
When we did run `make bench`, b42b025 gave 0.67 times as many renders for each core as 6fd6d29. The feed benchmark's writes come on connections without tickets, and each of them ended the wait, so packets were hardly ever held.

Each row below is the median of 17 runs, one on each of 17 virtual machines, in rotating order. One region served 100,000 renders a second (`liana bench run --users 48000 --route --reads-per-write 100 --rate 100000`). 6fd6d29 took 16 to 23 µs in the same trial.

| Rule | Servers' CPU for a render, µs | Range | Typical p99, ms |
|---|---|---|---|
| Hold for 2 ms, and a request without a ticket is sent at once | 30.4 | 27.8 to 32.6 | 7 to 12 |
| Hold for 5 ms, and a request without a ticket is sent at once | 30.7 | 29.2 to 33.1 | 7 to 12 |
| **Hold for 5 ms, and a request without a ticket waits too** | 24.0 | 18.7 to 28.4 | 14 to 20 |
| The same, with `MultiGet` for a store in the page cache | 26.0 | 17.4 to 29.5 | 14 to 20 |

**The rule that we chose:** a follower holds all small packets for up to 5 ms, while it serves over 100 hits a millisecond and most of its misses and writes have tickets ([coalescer.rs](../server/node/src/follower/coalescer.rs)). A follower whose clients mostly block still holds nothing. The cost is that a
blocking client waits up to 5 ms when it shares a busy follower with clients that use tickets.

Before we found that cause, we had suspected the allocator and huge pages, and then the leader's smaller cache of items. Restoring either changed nothing that we could measure.

The rest of the gap to the old build was in the leader's reader threads, at about 7 µs for a render against 3. A profile showed nine times as much time in Bloom filters.
A leader of 109 MiB now has write buffers of 16 MiB, so it flushes about once a second, and up to 24 tables wait at level 0, as in a bulk load.
6fd6d29 had far larger buffers, which its memory setting did not count. We blamed that difference, but it was [mostly not the cause](waking-threads.md).

## What it costs

A follower whose clients use no tickets never delays a packet to form a batch, so it uses more of a leader's CPU than before. Followers also no longer wait for their leader's replies before they send again.
A leader of one core with many followers therefore gets more packets, and [that once mattered](packet-pacing.md). We have not measured it again.
