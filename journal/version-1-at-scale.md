# Version 1 on real machines

These are the figures of the commits that led up to version 1 (6fd6d29). [The present figures](../docs/scale.md) are of a graph that is much larger than the caches, so the two cannot be compared.

The runs used rented virtual machines, divided into five regions, with the round trips of `liana dev` (65 to 325 ms) and no TLS. The machines were joined by
network tunnels, which ran on the same cores as Liana and used more CPU than it did. Their physical hosts were shared with other tenants. So take the cost of a render from
[the benchmarks on one machine](../docs/benchmarks.md), and use this page only to see how a cluster scales and how it survives faults. [The glossary](../docs/internals/terms.md#tests-and-benchmarks) explains *render* and *on time*. [The raw results](../docs/results/machines/version-1) and
[the journal](real-machines.md) have the rest. Missed targets are in bold.

## Growth

These are runs of the feed benchmark, at 61fa87e. Each region has one leader and four followers for every 10,000 users (92 MiB). Its leaders' caches hold a
quarter of the graph, and its followers' half. The rate is the highest that had 99.9% on time in every region, in a trial of 10 s.
**At 250 nodes no trial reached 99.9%**, so that column shows the trial that came nearest. [Here is every trial](../docs/results/machines/version-1/trials.csv), except the two that warmed each size's caches.
Nothing under 208,000 renders a second was tried at 250 nodes. On earlier commits and other machines, 165,000 [passed in two trials of three](../docs/results/machines/version-1/earlier), though 100,000 and 130,000 failed.

| Nodes | 25 | 100 | 250 |
|---|---|---|---|
| Machines, and their cores | 25, 25 | 100, 100 | 150, 250 |
| Renders a second | 82,100 | 259,900 | 260,100 |
| On time in the worst region | 99.92% | 99.99% | **99.89%** |
| Renders a second for each of those cores; the target is to stay within 20% of the figure for 25 nodes | 3,280 | **2,600** (21% less) | **1,040** (68% less) |
| Renders for each second of CPU that Liana's own processes used | 27,200 | 21,800 | **12,600** |
| Trials that had 99.9% on time: at that rate; at lower rates | 1 of 2; 5 of 7 | 1 of 2; 1 of 5 | **0 of 4; 0 of 2** |
| The highest rate with 99% on time¹ | 82,100 | 328,100 | 410,300 |
| Reads a second | 821,000 | 2,582,000 | 2,584,000 |
| Reads that hit at a follower; followers' misses that hit at a leader | 95.4%; 19% | 96.2%; 18% | 96.6%; 17% |
| Reads that reach a store | 3.3% | 2.8% | 2.5% |
| Traffic between regions, in all | 3.6 MB/s | 11.5 MB/s | 12.3 MB/s |
| Memory of the largest follower and leader, in MiB | 77, 306 | 77, 304 | 77, 376 |
| Wrong answers | 0 | 0 | 0 |

¹ Each is also the highest rate tried with warm caches. While the caches warmed, 250 nodes served 520,000 renders a second, 98.6% on time.

**The hit rate and the network traffic scale well, but the tail latency does not.** Caches absorb about 97% of reads at every size, and the bytes that are sent for each write stay the same. At
2,080 renders a second for each node, a render costs 47, 52 and 56 µs of CPU at the three sizes (the last in the warming trial of the footnote). But one stalled machine makes its region's renders late, and a larger
cluster has more machines that can stall. [One machine in seven](../docs/results/machines/version-1/250-machines.csv) lost 10% to 38% of its CPU time to its host (steal time). At 100 nodes, each trial
that failed did so in one region. At 250, even the median region had only 99.8% to 99.99%. We could not tell how much of that comes from the machines, and how
much from the clients, which at that size collect reads for 4 ms before they send each round. One rate often passed and failed within minutes, so the ratios are rough.

- **We could not rent 250 machines.** At 250 nodes, each leader and 80 of the followers had a machine of one core, and the other 120 followers shared 20 machines
  of six. **There is no run of 1,000 nodes:** the smaller sizes had already missed their targets, and our budget for machines was used up.
- Leaders and load generators got the machines that were fastest, and had lost least time to their hosts. In trials 8 to 13 at 250 nodes, one
  follower was stopped, because its machine kept stalling for 65 ms.
- The load generators ran on one to four more machines in each region, of three cores, and they [routed](../docs/reference/protocol.md#routing) their reads and used [tickets](../docs/reference/protocol.md#sessions-and-pipelines).
- The hosts measured the virtual machines' CPU and memory only at 250 nodes, and reported only the median machine and the busiest. Late in the fault tests below, those two used 64% and 98% (a leader)
  of their CPU, and 10% and 34% of their memory. That includes the tunnels, the hosts' own work and the load generators. Measured inside the virtual machines, the median leader was 48% busy, and the median follower 34%.

## Faults at 250 nodes

These tests ran on the same cluster, at 231,000 renders a second. That is 70% of 330,000, which had up to 99.8% on time. `liana verify --followers 4 --clients 1 --tickets`
watched 20 of the followers, and **none of its 23 checks found a violation**, over 2.4 million reads and 55,000 writes. The load generators checked 44 million renders at all 200 followers, and found none wrong.

| Fault | Writes paused for | Followers were up to date again after | On time in the worst region (its worst second) |
|---|---|---|---|
| None | | | **99.1%** (96%) |
| A post with a million likes, read 40,000 and liked 2,000 times a second, at all 200 followers | | | **99.3%** (98%); the post itself 99.98% or more |
| A home region is cut off for 20 s, with writes in flight | 3.0 s | 2.0 s | **98.3%** (69%) |
| Five leaders' and 20 followers' machines lose power for 20 s² | 2.9 s | 3.5 s | **89%** (26%) |
| A leader loses power, and is back in 10 s with an empty disk³ | 2.0 s | 0.1 s | **96.5%** (78%); another region had a second of **75%** |

² The pause was worked out afterwards from the recorded history, since `liana verify` times only the loss of one node or region. No shard lost its majority: 100 of the 200 lost one
of their five voters, and for 20 that voter was the primary. `liana verify` sends periodic writes, called *probes*, to ten shards, and reports the longest gap between their acknowledgments at a surviving follower. That gap was 2.3 s.
But none of the ten probed shards was among those 20, so that figure includes no election. The other clients of `liana verify` were writing to five of the 20, and the last of those shards
acknowledged a write again 2.9 s after the power cut. The slowest write took 3.2 s, having been sent just before the power cut, and none that was sent over 1.7 s after it failed.
[The journal](real-machines.md#timing-the-power-cut-of-a-tenth) has the method.

³ That leader held the primary of none of the probed shards either, so the pause is the time that its followers took to find another replica.

The shares on time include the 10 s after each fault. The times until followers were up to date count from half a second after the last connection or process was back. Ending the network partition on every machine took 4 s.
With one copy in each region, a dead leader's misses cross to another region, and are often late. The 3.5 s was too near the promised 5 s. The cause was that followers
which restarted together with their leader served its stale replicas while it caught up. [That is fixed](real-machines.md#a-follower-and-its-leader-came-back-together), but was tried again only on one machine.
[Two runs](../docs/results/machines/version-1/earlier) at half the rate, on earlier commits, also passed all 23 checks.

## Faults on 15 and 25 machines

Each region had a leader and two followers, each on its own machine, under `liana verify` and 2,000 to 10,000 renders a second. A power cut
drops all that was not synced. `liana verify` could reach every follower throughout.

| Faults | Verdict |
|---|---|
| Network partitions of a leader, a follower and a region, and one-way partitions in each direction. Power cuts of a leader, a region, and everything. | All 23 checks passed, at 116487d and in one earlier run. Writes paused for 3.3 s at most, and followers were current within 3.2 s. The repository has the output of only one of these runs, in which those times were 3.2 s and 2.8 s. |
| At 5ed8bf1, on 25 machines under 45,500 renders a second: a partition of a region; power cuts of a leader and of everything; an empty disk | All 23 checks passed. Writes paused for 3.0 s at most, and followers were current within 3.4 s. After the power cut of every machine, cold caches made renders late for up to **17 s**. |
| One region's clocks 5 minutes fast and another's 7 slow, through a partition and a power cut | No violation. The promise of `MAXAGE` excludes clock skew, so it was not tested. |
| Three power cuts of everything, on disks slowed to 10 operations a second | Nothing lost. **Promise 4 was violated once**, by 5.7 s of stale reads. Since the fix, 3.6 s at most in two runs. |
| The same, with a deliberate bug that acknowledges a write before its fsync | `liana verify` caught the bug: a `FRESH` read and an `IFVERSION` missed an acknowledged write. |
