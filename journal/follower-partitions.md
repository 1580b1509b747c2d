# A follower on many cores

**Problem.** One thread did all of a follower's misses and writes, and it took a write lock on the whole cache to apply fills and
changes. Hits alone scaled (6.6 times on 8 cores), but at 5% misses that thread is full at about four cores' worth of traffic, and
every hit waits while it holds the lock. The lock also had only eight reader slots. The aim is 11 times on 16 cores, with misses and
writes, and no loss on one core.

## How hits reach a partitioned cache

Dividing the miss path by shard was never in question, because every promise about order concerns one shard. The question was how a
session, whose one command names items of ten shards, reads ten partitions. Only the last option was built. The figures for the others
are estimates, from a hit at about 200 ns and a fill at about 1 µs.

| Option | Why not |
|---|---|
| Send every item to its partition's thread, as Dragonfly and Seastar do | Every hit would pay for a job, a hole and a copy, which is more than the hit. One hot post would be bound to one core. |
| A reader-writer lock for each partition, held for a batch | A reader needs all partitions. If each is locked for a tenth of the time, one of sixteen is locked for four fifths of it. |
| The same, taken for each item | A reader still runs into a locked partition within ten items, and then waits for half of a batch of fills. Shorter batches pay in cache-line transfers instead. |
| A lock-free cache, with epochs | It needs `unsafe`, and a protocol that keeps an entry and its shard's watermark in step, which the simulator could not test. |
| **A lock for each partition, whose readers never wait** | Chosen. |

A session that finds a partition's view withdrawn treats the item as a miss, and the partition's owner answers it from the cache. That
path already existed, with all its checks. Its cost is the share of time for which a view is withdrawn, times the cost of a job. A
thread that is descheduled in the middle of a change holds up only its own shards.

The lock is hand-written, in safe Rust: one mutex for each reader and partition, each subscription an `Arc` of the view. No library that we
know lets a reader hold many locks across batches and learn cheaply that one is wanted.

## Who runs a partition

With an owner thread alone, a lone miss would cross threads four times, and each crossing wakes a thread. With "whoever holds the
lock", a busy session thread would run sixteen partitions' turns for two jobs each, and every partition's state would move between
cores all the time. So each partition has an owner, but a sender that finds the owner asleep runs a turn of up to eight items itself.
An owner that is awake is not signalled at all.

## What crosses partitions

- **A link with an inverse** must be visible in two shards before it is acknowledged. It is handed from the first partition to the
  second, with the versions that its connection must record. The planted defect `ack-before-inverse-visible` skips that step.
- **Limits** were first going to be divided by the number of partitions. That would have refused one client's pipeline to one shard at
  12,500 writes, so they are shared counters instead.
- **The cache's memory** was also going to be divided equally. But a region reads its own shards most, and routing clients send a
  follower only some shards, so most of the memory could lie idle. It now follows what each partition appends, as one queue would.
- **The links** stay on one thread, so a follower still has one connection to each leader.

The simulator deals the shards among up to four partitions at random, lets each miss turns, and runs sessions while views are withdrawn.

## Keeping the cache through a change of source

A leader's replay buffer is a sixteenth of its memory, divided equally among its replicas, and a change takes about 110 bytes and its
data. A story checks that arithmetic from both sides. Working it out for a large leader showed a new defect: a buffer of gigabytes can
replay more than the 128 MiB that a link may hold, so the link would break before the replay arrived, again and again. Replays are now
paced, and one that is too large is left out, at the cost of that shard's cache.

## Measured

**The aim of 11 times has not been shown.** `make measure-follower-cores` is the command, and it needs an idle machine of 32 cores. Ours was
shared, with a load average of about 300, and gave the follower between half a core and five. So only costs and shares follow, from single runs
without LTO. The load was `liana bench hits --ids 1000000 --lists 20000 --skew 0.85 --misses --writes 20`, on 64 shards.

| µs of the follower's CPU for a render, on one thread | Before (4c90aa0) | After |
|---|---|---|
| All hits, on 20,000 ids | 6.4 | 5.1, 6.0 |
| With misses and writes | 16.7 at 12% misses | 15.6 at 11%, 12.3 at 9% |

That shows no loss, and is too noisy to show a gain. Sixteen threads that had 1.2 cores between them took 41 µs for a render, at 8% misses. So
**a follower should not have more threads than it really has cores**: its batches shrink, and it pays for the switches.

The command itself ran once, at a load average of 115, and printed **2.0 times** (worst run against best, 1.1). The follower got 0.5 to 0.9 of its one core,
and 1.5 to 4.7 of its sixteen. Its cache was still filling, so 8 to 12% of the items missed, where the settings should give 4.7%. A render took 25, 31 and
26 µs of CPU on one thread, and 40, 38 and 37 µs on sixteen. If that ratio held on an idle machine, fifteen serving threads would give about 10 times.

At first the replies to misses were written while the view was withdrawn. In a profile of one thread, the view was withdrawn for 9.4% of the
time at 8.4% misses. With the replies written afterwards, it was 8.1% at 12% misses, which is two fifths less for each miss. Reading and decoding
the links took 3% in the first profile, so at 5% misses one thread should keep the links for several dozen others.

### On an idle machine

`RUNS=1 make measure-follower-cores` ran three times on an idle machine of 32 cores, at 891dd78 with the changes up to 18d4f88, with real nodes and no relay. **It gave 6.5 times, in the one run
that finished**: 171,000 renders a second on one core, and 1,120,000 on sixteen, both at 4.4% misses. The other two runs gave 174,800 and 166,600 on one core, and
stopped while the follower of sixteen threads was warming up. One got `OVERLOADED`, and the other's message was cut off before the item at fault. The script sent
a cold follower 81,920 reads at once, and it holds 65,536 misses at most. We saw that refusal again on a smaller machine, and the script now warms up with a
quarter as many. It has not run on 32 cores since.

Nothing serial held that run back. The follower used 13.9 of its cores, and the leader's busiest thread was 56% busy. But a render took 12.4 µs of CPU on
sixteen threads, against 5.8 on one. So the estimate of 10 times above was wrong. We do not know how much of that is the machine's: its cores are virtual, most of
them were busy, and they waited 11 s for their host in that run, against a second at most in the others.

On a virtual machine of 8 cores, `CORES=4 make measure-follower-cores` gave only 1.9 times in three runs. There the generators share four cores with the leader, and the
follower used 3.3 of its own. A render took 9.4 to 9.9 µs on four threads, against 5.4 to 7.2 on one. A control showed much the same growth with hits alone:

| µs of the follower's CPU for a render, twice each | One thread | Four |
|---|---|---|
| Hits alone | 3.5, 3.7 | 4.6, 4.6 |
| With misses and writes | 6.4, 7.6 | 9.3, 9.2 |

The profiles of one thread and of four have the same shape, and no lock is among their sixteen largest symbols. So we suspect memory and shared processor caches
more than the partitions, but have not shown it. A profile on sixteen real cores is the next step.
