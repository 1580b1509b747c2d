# On real machines, before cells

These are the figures of 4422c363 and 1456ea2d, as we gave them then. [Later figures](small-nodes-at-scale.md) replace them, and confirm the fix.

**Up to 250 nodes, the cost of a render stays level, but 99.9% on time was reached only at lower loads. At 1,000 nodes, losing a region brought the whole
cluster down for minutes.** No run gave a wrong answer. [The journal](a-thousand-nodes.md) has the causes, and [the raw results](../docs/results/machines/before-cells) have every trial. Missed targets are in bold.

The collapse has since been [reproduced with 200 processes on one machine, and fixed there](bugs/collapse-at-scale.md). **Real machines have not confirmed the fix**, and the figures below are from before it.

## Conditions

The runs used rented virtual machines in five regions, with the round trips of `liana dev` (65 to 325 ms), two copies in each region, and no TLS. No machine was chosen or stopped.
Two nodes in five are leaders. Each node has a core to itself, and **several nodes share a machine**. The load generators ran on further machines of four cores.

The machines are joined by tunnels that run on the same cores. A machine's tunnel carries 50,000 to 100,000 packets a second, however many cores the machine has, and
that is the limit in the larger clusters. The hosts are shared with other tenants. So take the cost of a render from [the benchmarks on one machine](../docs/benchmarks.md), and use this page to see how a cluster scales.

Every five nodes of a region bring 30,000 users (276 MiB), and the region's caches hold a quarter of that in all. The stores are smaller than the machines' memory.
**The graph at 1,000 nodes was a fifth of its planned size**, and so were the followers' caches, because the first load failed and the budget for machines was short.

## Growth

The fixed load is 2,800 renders a second for each node, which is 70% of the highest rate at 25 nodes. It was offered in five trials of 30 s. Other rates had one trial of 10 s each, or of 8 s at 1,000 nodes.
The first three sizes ran 4422c363. The largest ran 1456ea2d, with the fix of 349c5f8b on its followers.

| Nodes | 25 | 100 | 250 | 1,000 |
|---|---|---|---|---|
| Servers' machines, and their cores | 10 of 2 or 3 | 25 of 4 | 60 of 4, 5 of 2 | 125 of 8 |
| Load generators | 5 | 15 | 30 | 30 |
| Trials at the fixed load with 99.9% on time in every region; the target is 4 of 5 | **2** | **0** | **0** | **Not offered**¹ |
| On time in the worst region, in each of them (%) | 93.77, 99.70, 99.62, 99.93, 100 | 99.16, 99.61, 93.69, 94.02, 89.97 | 96.89, 96.30, 96.82, 95.15, 96.27 | |
| The same without the load generators' stalls² | 96.91, 99.70, 99.62, 99.93, 100 | 99.16, 99.62, 99.24, 98.87, 98.20 | 98.79, 98.47, 98.34, 98.80, 97.48 | |
| On time in the median region (%) | 100 | 99.98 to 99.995 | 98.2 to 99.5 | |
| CPU for a render at the fixed load; the target is within 15% | 96 µs | 108 µs (12% more) | 110 µs (14.5% more) | |
| CPU for a render at 500 a second for each node | 289 µs | 295 µs | 311 µs | 266 µs |
| The highest rate with 99.9% on time | 100,000 | 200,000 | 375,000 | **None**³ |
| That rate for each core; the target is within 20% | 4,000 | **2,000** (50% less) | **1,500** (62% less) | |
| Lower rates that failed | 4 of 7 | 1 of 3 | 1 of 2 | |
| Machines that lost over a tenth of some trial to their hosts⁴ | 1 of 16 | 5 of 41 | 12 of 96 | 65 of 161 |
| Machines that had a TCP timeout⁴ | 5 | 2 | 24 | 94 |
| Wrong answers | 0 | 0 | 0 | 0 |

¹ The tunnels of these machines cannot carry it. In a rehearsal with one region of this size, 2,000 a second for each node was 18% on time.

² The rule was fixed before the runs. A second is left out for one thread of a load generator, with all of its renders, if that thread started any render over 20 ms late. That left out at most 4.2% of a trial.

³ At 200, 350 and 500 a second for each node, the worst region had 63%, 72% and 64% on time, and the median region 85%, 95% and 90%. In the worst region, one machine lost over half of its time to its host.
[scale.csv](../docs/results/machines/before-cells/scale.csv) has the best of those trials. Its `violations` are wrong answers in that one trial.

⁴ In the trials at the fixed load, or at 1,000 nodes in all trials without faults. The counts include the load generators.

![The cost of a render and the share that was late, in every trial](../docs/results/machines/before-cells/scale.png)

One rate often passed and failed within minutes, so the highest rates are rough. At 25 nodes, two of the three failed trials at the fixed load coincided with TCP timeouts on the failing region's machines.

## Faults at 1,000 nodes

The load was 300 renders a second for each node, under `liana verify`, which watched 20 followers and probed a shard of every leader.

![Renders on time in each second](../docs/results/machines/before-cells/faults-at-1000.png)

| Fault | Result |
|---|---|
| None | 47% to 99.9% on time in each second, depending on the region. |
| A post with a million likes, read 40,000 and liked 2,000 times a second, at all 600 followers | The post was 99.98% on time or more in four regions, and **93%** in the fifth. |
| A home region is cut off for 20 s | That region kept rendering. **In the others, almost no render was on time, and some shards took no write for 170 s.** After the heal the fifth region failed too. |
| A power cut of a tenth of the machines; a leader with an empty disk; a rolling upgrade | **Not measured, because the cluster had not recovered.** The upgrade rightly refused to be finalised while nodes did not answer. |

**The cluster did not recover under load.** During the elections, the followers connected to the replicas in every other region. Those connections saturated the tunnels, which kept the replicas from becoming
current, which kept the followers connecting. The cluster began to recover when the load stopped. We then restarted the followers, and 45 s later 7 of 1,601 shards still lacked a primary.

`liana verify` found **promises 4 and 6 and the answer within 5 seconds violated**. It found no wrong answer in 1.6 million reads, and no lost write among 294,000. But it could not read three objects back at the end, and
counts those as violations of promise 1. The load generators found no wrong answer, but did see a read that was 221 s stale. One of them stopped early on a bug of its own, since fixed.

The same faults were rehearsed on 50 machines of one core, whose leaders were short of CPU throughout, so that only 83% of renders were on time. That cluster did recover from each fault:

| Fault at 50 nodes | Writes resumed after | Followers converged after |
|---|---|---|
| A home region is cut off for 20 s | 4.4 s | 2.4 s |
| A power cut of a tenth of the machines | 2.5 s | 0.1 s |
| A leader comes back with an empty disk | 2.4 s | 0.1 s, but an overloaded follower **refused 11 reads up to 22 s later**, which counts against promise 4 |
| Each of the upgrade's ten waves | 1.3 to 2.5 s | 0.2 s at most |

[Version 1's runs](version-1-at-scale.md) include further faults on up to 250 nodes, such as wrong clocks and power cuts of every machine.

## A projection: Threadleaf

**This is arithmetic, and not a measurement.** Suppose a social network, Threadleaf, whose peak is 200 million renders and 4 million writes a second, on 8 TB in five regions. We take the caches, the hit rate (83%),
the bytes sent and the leaders' two thirds of the CPU from the run of 250 nodes. For the cost of a render we take both [`make bench-disk`](../docs/benchmarks.md#a-graph-four-times-the-memory), whose cores are busy, and that run,
whose cores mostly wait. The machines have 32 cores, and are half busy.

| | At 36 µs a render | At 110 µs |
|---|---|---|
| Machines in all | 450 | 1,375 |
| Followers and leaders in each region | 30 and 60 | 92 and 183 |
| Cache on each machine, for 2 TB in a region | 22 GB | 7 GB |
| Disk of each leader, for two copies and half of it free | 530 GB | 175 GB |
| Reads of the store at each leader | 1,070,000 a second | 350,000 |
| Traffic from leaders to each follower, besides its replies to clients | 12 Gbit/s | 4 Gbit/s |
| Traffic between regions, in all | 165 Gbit/s | 165 Gbit/s |

**The least certain part is the loss of a region.** The larger cluster has more nodes than the one that collapsed, and
the fix has run only on one machine. The leaders' disks come next, since 16% of reads reach a store. More cache is the cheaper remedy, because these machines would have memory to spare.
