# On real machines, with nodes of one core

These are the figures of 29eaef6f, as we gave them then. [The present figures](../docs/scale.md) replace them. Their scripts are `benchmarks/machines` at d8c3579b.

A cluster of 1,000 nodes kept every promise that was checked, through the loss of a region, a power cut and a destroyed machine. Writes resumed within 5 seconds each time.
A render costs the same CPU at 250 nodes as at 25. **But no size was 99.9% on time at the fixed load, and the highest rate for each core fell by 80% at 250 nodes.**

[The journal](cells-on-real-machines.md) tells how the runs went, and [the raw results](../docs/results/machines/small-nodes) have every trial. No run gave a wrong answer. Missed targets are in bold.

## Conditions

The runs used 29eaef6f on rented virtual machines. They had five regions with the round trips of `liana dev` (65 to 325 ms), two copies in each region, four shards for each leader, and no TLS.
Two nodes in five are leaders. Each node has a core to itself, and several nodes share a machine. The load generators ran on further machines of four cores. No machine was chosen or left out.

The machines are joined by tunnels that run on the same cores, and their processors differ by up to a factor of two. Their hosts are shared, and took up to 61% of a machine's CPU time (*steal time*).
So take the cost of a render from [the benchmarks on one machine](../docs/benchmarks.md), and use this page to see how a cluster scales.

Every five nodes of a region bring 30,000 users (276 MiB), so the largest graph has 11 GiB. A region's caches hold a quarter of the graph in all. The stores are smaller than the machines' memory.

## Growth

The fixed load is 2,800 renders a second for each node, in five trials of 30 s. Other rates had one trial of 10 s each, so the highest rates are rough. [scale.csv](../docs/results/machines/small-nodes/scale.csv) has each size's best trial.

| Nodes | 25 | 100 | 250 | 1,000¹ |
|---|---|---|---|---|
| Servers' machines, and their cores | 10 of 2 or 3 | 25 of 4 | 60 of 4, 5 of 2 | 200 of 5 |
| Load generators | 5 | 15 | 30 | 45 |
| CPU for a render at the fixed load; the target is within 15% | 94 µs | 88 µs | 94 µs | |
| CPU for a render at 500 a second for each node | 305 µs | 279 µs | 294 µs | 311 µs² |
| Trials at the fixed load with 99.9% on time in every region; the target is 4 of 5 | **0** | **0** | **0** | Not offered |
| On time in the worst region, in each of them (%) | 94.5, 81.3, 90.5, 98.5, 99.5 | 94.7, 97.9, 99.3, 99.5, 95.3 | 82.8, 94.1, 98.2, 85.3, 88.8 | |
| The same without the load generators' stalls³ | The same | 99.5, 99.6, 99.6, 99.7, 99.92 | 98.6, 99.6, 98.6, 99.6, 99.4 | |
| On time in the median region (%) | 99.89 to 100 | 99.70 to 99.99 | 96.3 to 99.2 | |
| The highest rate with 99.9% on time | 62,500 | 350,000 | 125,000 | **None** |
| That rate for each core; the target is within 20% | 2,500 | 3,500, but 2,500 and 2,800 failed | **500** (80% less) | |
| Machines with over 10% of steal time in some trial⁴ | 9 of 15 | 26 of 40 | 63 of 94 | 188 of 244 |

¹ These trials came after the faults, on the 995 nodes that were left. At 200, 350, 500, 750 and 1,000 a second for each node, the worst region had 98.6%, 93%, 85%, 80% and 63% on time.
The median region had 99.1%, 99.1%, 94%, 90% and 75%.

² From the warm-up of 30 s. In the three fastest trials, the servers' counters covered only 71% to 84% of the reads, so the plot shows too little CPU for them.

³ A second is left out for one load generator, with all of its renders, if it started any render over 20 ms late. That left out at most 10.4% of a trial. The rule was fixed before the runs.

⁴ Servers and load generators, at the fixed load, or at 1,000 nodes at any rate.

![The cost of a render and the share that was late, in every trial](../docs/results/machines/small-nodes/scale.png)

### How much is due to the machines

Up to the fixed load, every region that missed 99.9% had a *starved* machine, with over 10% of steal time. This table counts each region of each such trial.

| Steal time of the region's worst machine | Under 10% | 10% to 30% | Over 30% |
|---|---|---|---|
| Regions with 99.9% on time | 24 of 24 | 47 of 74 | 23 of 77 |

A render waits for the slowest machine that it touches, and a larger region nearly always has a starved one. The load generators' own machines matter most. At the fixed load on 250 nodes, those with under 10% of steal time
were 99.5% on time, and the others 90.7%, through the same followers.

**That does not show that steady machines would meet the target.** No region at 250 or 1,000 nodes had a trial without a starved machine.

### Connections and packets

These are means over the nodes. Packets are counted in both directions, for each second. The load is 500 renders a second for each node, and *idle* is 25 s after the load has stopped.

| Nodes | 25 | 100 | 250 | 1,000, twice if idle | Target |
|---|---|---|---|---|---|
| A follower's connections to leaders, idle | 10 | 8 | 7 | 10, **17** | 12 |
| Under load | 10 | 8 | **20** | **62** | 12 |
| A leader's connections, idle | 24 | 31 | 31 | 44, 56 | 80 |
| Under load | 24 | 31 | 50 | **124** | 80 |
| A follower's packets with leaders, idle | 125 | 165 | 155 | **208, 333** | 200 |
| Under load | 1,810 | 2,170 | 2,240 | 2,750 | |
| A leader's packets with other leaders, idle | 336 | 468 | 474 | 588, 646 | 900 |
| Under load | 1,260 | 2,000 | 2,060 | 2,310 | |

Under load, a follower is connected to most leaders of its region, because [writes cross cells](../docs/internals/cells.md#what-stays-inside-a-cell). Up to 50 nodes, it stays connected to every region's leaders by design.

## Faults at 1,000 nodes

One run had all these faults, under 300 renders a second for each node. Two runs at 250 nodes had them under 1,000, and the second of those used 123f6232.
`liana verify` watched 20 followers from outside the regions, and probed a shard of every leader. **Each run kept all 26 of the checks that it tested.** The three checks of the change feed were off.
The largest run checked 6.5 million reads and 856,000 acknowledged writes.

![Renders on time in each second](../docs/results/machines/small-nodes/faults-at-1000.png)

| Fault | Measure | 250 nodes, twice | 1,000 nodes |
|---|---|---|---|
| A post with a million likes is read 40,000 and liked 2,000 times a second, at all 150 or 600 followers | The post on time, in the worst region | 99.997%, 99.95% | 99.99% |
| None yet, besides that post | Renders on time, in the worst region | **97.9%, 98.4%** | **89.6%** |
| A home region is cut off for 20 s | The longest pause of writes; the target is 5 s | 3.7 s, 4.0 s | 3.8 s |
| | Followers converged after the heal in | 1.6 s, 1.7 s | 2.1 s |
| | On time in the worst other region; the target is 99.9% | **99.88%, 99.6%** | **93.9%** |
| | On time in the region that was cut off | 98.5%, 99.1% | 98.0% |
| A tenth of the machines lose power for 20 s | The longest pause of writes | 2.9 s, 2.8 s | 3.0 s |
| | Followers converged after the restart in | 0.2 s, 0.1 s | 0.2 s |
| | On time in the worst region | **99.89%, 98.8%** | **96.4%** |
| A machine with one or two leaders and three followers is destroyed | The longest pause of writes | 2.3 s, 2.2 s | 2.4 s |
| | The controller had rebuilt its replicas within | 75 s, 75 s | 80 s |
| | On time in the worst region | **98.6%, 99.7%** | **94.0%** |

Much of that lateness was there before the first fault. But the faults may add some: at 1,000 nodes, Oregon fell from 99.6% to 94.4% while Virginia was cut off.

- [`repair-after`](../docs/operate/repair.md) was one minute instead of five, so the copying itself took under 20 s.
- The machines that lost power were spread so that every shard kept its majority. A random tenth would stop some shards until the machines were back.
- Injecting a fault took up to 3 s at 1,000 nodes, and times count from the middle of that. The pauses of writes do not depend on it.

[Version 1's runs](version-1-at-scale.md) include further faults on up to 250 nodes, such as wrong clocks and power cuts of every machine. No rolling upgrade has been measured on over 50 nodes.
