# Cells on real machines

## The questions

We wrote these down before renting a machine. [Cells](cells.md) and [fewer connections between leaders](connections-between-leaders.md) were measured with processes on one machine, which counts packets well.
But 32 cores cannot give 250 nodes a core each, so those runs were slowed down, and say nothing about latency.

1. **Does the rate for each core hold at 25, 100 and 250 nodes?** The target is within 20% of the smallest size, with 99.9% on time in four trials of five. [Last time](a-thousand-nodes.md) it fell by 62%.
2. **Do cells make renders late?** One pair of runs on an overloaded machine had 23% on time with cells, and 57% without.
3. **Do 250 nodes survive under load** the loss of a home region, a power cut of a tenth of the machines, a leader that is gone for good, and a celebrity's post?
   The targets are no broken promise, writes again within 5 s, and 99.9% on time elsewhere.
4. **If so, do 1,000?** Last time they collapsed, and [the fix](bugs/collapse-at-scale.md) has never carried renders at that size.
5. Added afterwards: **do 250 nodes still survive at 123f6232?** It changes when a follower looks to other regions, which is what once collapsed, and how the controller plans a repair.

## The answers

[The figures](small-nodes-at-scale.md) and [the earlier ones](before-cells-at-scale.md) have entries of their own. The two series met different machines, so this table is no comparison of builds side by side.

| | Before cells | Now |
|---|---|---|
| CPU for a render at the fixed load, at 25, 100 and 250 nodes | 96, 108, 110 µs | 94, 88, 94 µs |
| The highest rate for each core, at those sizes | 4,000, 2,000, 1,500 | 2,500, 3,500, 500 |
| Machines with over 10% of steal time, at 25 and 250 nodes | 1 of 16, 12 of 96 | 9 of 15, 63 of 94 |
| On time at the fixed load on 250 nodes, in the worst region | 95.2% to 96.9% | 82.8% to 98.2% |
| The same without the load generators' stalls | 97.5% to 98.8% | 98.6% to 99.6% |
| CPU for a render at 500 a second on 1,000 nodes | 266 µs, on a fifth of the graph | 311 µs |
| Loading the graph into 1,000 nodes | A collapse | 11 GiB in 91 s |
| The longest pause of writes when 1,000 nodes lose a region | 170 s | 3.8 s |

1. **The cost holds, and the rate at 99.9% does not.** The hosts took far more time than in the last series, and even 25 nodes failed every trial at the fixed load. We did not rent again in the hope of better ones.
   Packets were no longer the limit that we could see: 2 machines of 94 had a TCP timeout at 250 nodes, against 24 of 96, and 1 of 244 at 1,000 nodes, against 94 of 161.
2. **Nothing like the fall from 57% to 23% showed.** Without the load generators' stalls, 250 nodes were later before cells than now. We did not run both builds on the same machines, so a small loss could hide in that.
3. **250 nodes survive**, but were not 99.9% on time, with or without a fault. We went on to 1,000 because no promise broke, and the worst region was latest before the first fault.
4. **1,000 nodes survive**, at the load and with the partition that had made them collapse. But the machines were not the same. Each tunnel now carried five nodes instead of eight, so some of the margin is theirs.
5. **123f6232 survives at 250 nodes too**, with the same times. It has not run at 1,000.

## What still grows

A follower's connections under load grow with its region, as [we expected](cells.md#what-it-does-not-gain): 43 at 200 renders a second for each node, and 74 at 1,000, of 80 leaders.
From 100 nodes to 1,000, its packets with leaders rose by a quarter at the same load. Acknowledging a write without the stream of its inverse is still the remedy that we would try.

The idle followers at 1,000 nodes had 10 connections in one count and 17 in another, where a cell has 8. In the second, some still had all 80. A stream that has brought a fill stays open for five minutes, and we counted after 25 s.
So hot ids and the checker's unrouted reads probably explain it. We did not wait to see those connections close.

Even the load generators with little steal time fell short at 1,000 nodes. Their means at the five rates were 99.93%, 99.86%, 99.4%, 98.5% and 94.5%. Each region had a machine that lost over 30% of its time in every trial, so we cannot say how much of that is Liana's.

## What went wrong

- **The first series of rates at 1,000 nodes began 41 s late**, because copying files to 251 machines took a minute. Four trials then overlapped, on cold caches, and were 33% to 53% on time. We repeated the series after the faults, on the same machines.
  The results have both. The fault run's load began 22 s late for the same reason, so it has only 14 s before the partition.
- **`liana verify` did not end while a watched follower's machine was gone.** Its read-back waited for a connection timeout in every pipeline. In the first run at 250 nodes we started that follower on a new machine, three minutes after the load had ended.
  It now gives up (76f9fb2d). In the second run it saved the history and reported the follower as still down, so 19 followers were read back.
- **The read-back at 1,000 nodes took over two minutes**, with every machine waiting. Its `FRESH` reads cross regions, 200 items at a time.
- **Ten seconds are too short for the counters of 1,000 servers.** Three trials counted 7.1 to 8.4 reads for a render that has 10, probably because the first reading of the counters took seconds. The earlier 266 µs counted 9.5.
- **The destroyed machine took its own records with it** at 250 nodes, so the counts there lack one machine.

We did not load with `liana import --bulk`, since the ordinary loader took 36 to 91 s at each size. The five clusters used 630 core-hours, and the largest 410 of them.

## The projection

The old projection's lower figure came from `make bench-disk`, which has one replica of each shard and few shards. We weighed three ways to add the rest.

| Option | A render | Machines | Verdict |
|---|---|---|---|
| The whole cost on real machines | 76 µs | 950 | Measured, but over half of it is a fixed cost of 250 small nodes. We give it as the upper figure. |
| The slope of that cost against the rate, by least squares over nine trials | 33 µs | 420 | It has all replicas, real sockets and nearly empty log entries. We give it as the lower figure. |
| `make bench-disk` at 1be69448 (21.6 µs), and nine more replicas of a fiftieth of a write, each at the [83 µs](outbox.md#the-result) of a link with an inverse among 4,096 shards | 37 µs | 460 | Only a check. It takes every write for the dearest kind, and the 83 µs came from an overloaded machine. |

Of the slope, 11 µs are the followers' and 22 the leaders'. To reach 300 machines, the leaders' part would have to fall to 13. Their caches hit only 6% of the followers' misses, so more cache is the first thing to measure.
