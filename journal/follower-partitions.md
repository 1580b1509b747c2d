# Scaling a follower across cores

## The problem

One thread handled all of a follower's misses and writes, and it took a write lock on the whole cache to apply fills and changes. Hits alone scaled well, 6.6 times on 8 cores. But at 5% misses, that one thread is saturated by about four cores' worth of traffic, and
every hit waits while it holds the lock. The lock also had room for only eight readers. Our target was 11 times the throughput on 16 cores, with misses and writes, and no loss on one core.

## How a hit reads a partitioned cache

We never doubted that the miss path should be divided by shard, because every promise about order concerns one shard. The question was how a session reads ten cache partitions when one command names items of ten shards.
We built only the last option below. The figures for the others are estimates, from a hit at about 200 ns and a fill at about 1 µs.

| Option | Verdict |
|---|---|
| Send every item to its partition's thread, as Dragonfly and Seastar do | Every hit would pay for a job sent between threads, a pending reply and a copy, which together cost more than the hit. One hot post would be limited to one core. |
| A reader-writer lock for each partition, held for a batch of reads | A reader needs all partitions at once. If each is write-locked for a tenth of the time, at least one of sixteen is locked for four fifths of the time. |
| The same locks, taken for each item | A reader still meets a locked partition within ten items, and then waits for half of a batch of fills. Shorter batches would cost more transfers of cache lines instead. |
| A lock-free cache, with epoch-based reclamation | It needs `unsafe`. It also needs a protocol that keeps an entry consistent with its shard's watermark, which the simulator could not test. |
| **A lock for each partition, whose readers never wait** | Chosen. |

Each partition publishes a read-only *view* of its cache, and withdraws the view while it changes the cache. A session that finds a view withdrawn treats the item as a miss, and the partition's owner then answers it from the cache. That
path already existed, with all its checks. The cost is the share of time for which a view is withdrawn, multiplied by the cost of a job. If a thread is descheduled in the middle of a change, it delays only its own shards.

We wrote the lock ourselves, in safe Rust. There is one mutex for each pair of reader and partition, and each mutex holds an `Arc` of the view. We know of no library that lets a reader hold many locks across batches and learn cheaply that a writer wants one.

## Which thread runs a partition

If only an owner thread ran each partition, a single miss would cross threads four times, and each crossing wakes a thread. If whichever thread held the lock ran it, a busy session thread would run iterations of sixteen partitions for two jobs each, and every partition's state would keep moving between
cores. So we combined the two. Each partition has an owner, but a sender that finds the owner asleep runs one iteration of up to eight items itself. An owner that is awake is not signalled at all.

## What the partitions share

- **A link with an inverse** must be visible in two shards before it is acknowledged. The first partition hands the write to the second, together with the versions that its connection must record. The planted defect `ack-before-inverse-visible` skips that step.
- **Limits** are shared counters. We first meant to divide them by the number of partitions, but one client's pipeline to one shard would then have been refused at 12,500 writes.
- **The cache's memory** is divided in proportion to what each partition appends, as it would be with a single queue. We first meant to divide it equally. But a region reads its own shards most, and clients that route send a follower only some shards, so most of the memory could have lain idle.
- **The connections to leaders** stay on one thread, so a follower still has one connection to each leader.

The simulator assigns the shards to up to four partitions at random, lets each partition skip iterations, and runs sessions while views are withdrawn.

## Keeping the cache when the source changes

A leader's replay buffer is a sixteenth of its memory, divided equally among its replicas, and a change takes about 110 bytes plus its data. A story checks that arithmetic on both sides of the limit. When we worked it out for a large leader, we found a new defect. A buffer of gigabytes can
replay more than the 128 MiB that a connection may queue, so the connection would break before the replay arrived, again and again. Replays are now paced. A replay that is too large is skipped, and the follower loses its cache of that shard.

## Measurements on a busy machine

**We have not shown the target of 11 times.** The command is `make measure-follower-cores`, and it needs an idle machine of 32 cores. Ours was shared, with a load average of about 300, and it gave the follower between half a core and five cores. So these single runs, without LTO, show only costs and proportions.
The load was `liana bench hits --ids 1000000 --lists 20000 --skew 0.85 --misses --writes 20`, on 64 shards.

| µs of the follower's CPU for a render, on one thread | Before (4c90aa0) | After |
|---|---|---|
| All hits, on 20,000 ids | 6.4 | 5.1, 6.0 |
| With misses and writes | 16.7 at 12% misses | 15.6 at 11%, 12.3 at 9% |

The table shows no loss, and is too noisy to show a gain. Sixteen threads that had 1.2 cores between them took 41 µs for a render, at 8% misses. So **a follower should not have more threads than it really has cores**: its batches shrink, and it pays for the context switches.

We ran the command itself once, at a load average of 115, and it printed **2.0 times** (1.1 for the worst run against the best). The follower got 0.5 to 0.9 of its one core, and 1.5 to 4.7 of its sixteen. Its cache was still filling, so 8 to 12% of the items missed, where the settings should give 4.7%. A render took 25, 31 and
26 µs of CPU on one thread, and 40, 38 and 37 µs on sixteen. We estimated that if this ratio held on an idle machine, fifteen serving threads would give about 10 times.

At first, a partition wrote the replies to misses while its view was withdrawn. In a profile of one thread, the view was withdrawn for 9.4% of the time at 8.4% misses. With the replies written afterwards, it was withdrawn for 8.1% at 12% misses, which is two fifths less for each miss. Reading and decoding
the leaders' connections took 3% in the first profile, so at 5% misses one thread should be able to do that for several dozen others.

### On an idle machine

We ran `RUNS=1 make measure-follower-cores` three times on an idle machine of 32 cores, at 891dd78 with the changes up to 18d4f88, with real nodes and no relay. **It gave 6.5 times, in the one run that finished**: 171,000 renders a second on one core, and 1,120,000 on sixteen, both at 4.4% misses.

The other two runs gave 174,800 and 166,600 on one core, and then stopped while the follower of sixteen threads was warming up. One run got `OVERLOADED`, and the other's error message was cut off before it named the item at fault. The script had sent
a cold follower 81,920 reads at once, and a follower holds at most 65,536 misses. We saw the same refusal on a smaller machine, and the script now warms up with a quarter as many reads. It has not run on 32 cores since.

No serial stage limited the finished run. The follower used 13.9 of its cores, and the leader's busiest thread was 56% busy. But a render took 12.4 µs of CPU on sixteen threads, against 5.8 on one. So our estimate of 10 times was wrong. We do not know how much of the loss is due to the machine. Its cores are virtual, most of
them were busy, and they waited 11 s for their host in that run, against a second at most in the others.

On a virtual machine of 8 cores, `CORES=4 make measure-follower-cores` gave only 1.9 times in three runs. There the load generators share four cores with the leader, and the follower used 3.3 of its own. A render took 9.4 to 9.9 µs on four threads, against 5.4 to 7.2 on one. A control with hits alone showed much the same growth:

| µs of the follower's CPU for a render, twice each | One thread | Four |
|---|---|---|
| Hits alone | 3.5, 3.7 | 4.6, 4.6 |
| With misses and writes | 6.4, 7.6 | 9.3, 9.2 |

The profiles of one thread and of four look alike, and no lock is among their sixteen largest symbols. So we suspect memory and the shared processor caches more than the partitions, but we have not shown it. The next step is a profile on sixteen real cores.
