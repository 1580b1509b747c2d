# Earlier benchmark figures

[The benchmarks](../docs/benchmarks.md) give only the latest figures. This entry keeps those that were replaced, and those that predate the present leader and follower. Each names the commit that gave it.
The terms and the method are those of that page, and missed targets are in bold.

## The feed benchmark

`make bench`: five regions, a graph of 438 MiB, and each cache a quarter of that. It finds the highest rate at which 99.9% of each
region's renders take under 100 ms. The two commits took turns on an idle machine of 32 cores.

| Commit | Renders/s/core, each run | Median | Renders/s | Followers' hits | Resident, all nodes |
|---|---|---|---|---|---|
| 6fd6d29, with one thread for each leader | 42,826, 52,108, 47,772 | 47,772 | 637,000 to 670,000 | 97% | 4,050 MiB |
| b42b025, with workers and a memory budget | 31,878, 31,494, 33,719 | **31,878** | 505,000 to 537,000 | 97% | 2,430 MiB |

Both had `PEAK_FLAGS="--budget 80 --warm-up 20 --seconds 5"`. **So the work for large graphs made this benchmark cost more CPU:** 0.67 times the renders
for each core, and 0.60 for the worst run against the best. [The journal](batching-by-load.md#the-first-rule-did-nothing-in-the-feed-benchmark)
has the two causes. 978f9ab fixes one of them. A second series, with `--budget 66 --warm-up 14 --seconds 5`, then gave 51,487, 50,729 and 46,430 for 6fd6d29,
and 36,375, 38,924 and 40,535 for 4bb06c4: **0.77** times for each core (0.71 at worst), and 0.86 times the rate. On six virtual machines of 8 cores, where the followers are
barely busy enough for that fix to act, it gave **0.67 to 0.97** times 6fd6d29, with a median of 0.75; without the fix the median was 0.73.

The benchmark's client routes each read to the follower that owns the id, uses tickets (out-of-order replies) and hedges slow reads, as our libraries do.
With `STOCK_CLIENTS=1`, one run on another machine of 32 cores gave 38,700, with 91% hits and a median of 25 ms. Routing clients got 52,300 there, on a larger graph.

![Latency against load](../docs/images/latency.png)

`RATE=650000 make measure-curve` at b6c9abe, before tickets, once, on that machine with a build running beside it. It passed 455,000 renders/s
on 10.8 cores ([the figures](../docs/results/latency.csv)). The median write took 0.4 to 0.8 s: it crosses regions, and waits behind others on its connection.

## A graph four times the memory

`make bench-disk`: the same traffic in one region, on a graph of 3 GB. A leader and two followers share 768 MiB, page cache included.
The store is read with direct I/O ([the journal](disk-reads.md)).

| Three alternating runs of each, on 32 idle cores | Renders/s/core | Renders/s | Loading, links/s, once |
|---|---|---|---|
| 6fd6d29, with 76 MiB for each node | 6,981, 7,497, 6,549 | 18,463, 19,580, 18,568 | 30,600 |
| 09795ba, with `FOLLOWER_MIB=222` | 20,827, 23,543, 19,731 | 78,110, 90,828, 76,716 | **86,500** |
| Ratio of medians (its worst run against the older commit's best) | **2.98** (2.6) | 4.2 (3.9) | 2.8 |
| Target | 3 | 3.5 | 100,000 |

Followers of 222 MiB leave [too little margin](#overload-and-greedy-neighbours), so the default is 208 MiB.
With 200 MiB, four searches for the highest rate at 4bb06c4 on virtual machines of 8 cores gave 18,200 to 26,500 for each core, at 50,000 to 62,000 renders/s.
Those disks give 160,000 to 230,000 random reads a second.

`make compare-disk` holds Redis and PostgreSQL to the same limit. One run on a virtual machine of 8 cores gave 18,800 renders/s, and 4,800 for each core.

## Before the change feed

These were the last two series before the change feed, atomic blocks and purges. The first is `make bench`, with `PEAK_FLAGS="--budget 66 --warm-up 14 --seconds 5"`.

| Three alternating runs of each, on 32 idle cores | Renders/s/core | Renders/s | A render's p50 and p99, ms | Resident, all nodes |
|---|---|---|---|---|
| Version 1 | 48,600, 50,406, 52,811 | 598,000, 689,000, 663,000 | 5 to 6; 27 to 28 | 4,080 MiB |
| 35ca504 | 36,417, 42,842, 41,580 | 503,000, 530,000, 546,000 | 9 to 10; 28 to 31 | 2,710 MiB |
| Ratio of medians (our worst run against version 1's best) | **0.82** (0.69) | **0.80** (0.73) | | 0.67 |

In those runs, 35ca504 loaded **98,800, 92,000 and 85,800** links/s, and version 1 loaded 74,100, 78,300 and 77,900. The second series is `make bench-disk`.

| Three alternating runs of each, on a virtual machine of 8 cores | Renders/s/core | Renders/s | Loading, links/s |
|---|---|---|---|
| Version 1, with 76 MiB for each node | 9,092, 9,853, 11,546 | 19,362, 21,798, 25,264 | 42,400, 40,900, 39,200 |
| ed2add3, with 208 MiB for each follower and 96 for the leader | 25,428, 27,969, 35,612 | 81,744, 83,883, 99,732 | 111,100, 104,900, 119,600 |
| Ratio of medians (our worst run against version 1's best) | **2.8** (2.2) | 3.8 (3.2) | 2.7 |
| Target | 3 | 3.5 | 100,000 |

## Loading

Virtual machines of 8 cores, on which five regions are short of CPU. The targets are for 32 cores, where this build has not been measured. [The journal](loading.md) has the limits that were found.

| | Target | 6fd6d29 | 2d1aa9d | 439e131 |
|---|---|---|---|---|
| `USERS=48000 make measure-load`: links/s into five regions, three alternating runs of each | 150,000 | 60,700, 54,600, 51,700 | 43,900, 45,000, 39,300 | **41,700, 42,500, 37,700** |
| The leader's CPU seconds for one region, in those runs | | 22, 23, 24 | 36, 35, 38 | 28, 29, 31 |
| The load of `make bench-disk`: links/s, once | 100,000 | | 82,600 | **92,200** |
| Bytes written for each byte of 438 MiB, in one region, once¹ | half of 6fd6d29's | 6.9 | 5.6 | **5.7** |

¹ `DEV_FLAGS="--regions local --survive nothing --threads 1" LEADER_MEMORY=96MiB`, at 7b82fe4 for the last column. The graph of 3 GB takes 9.0, and one of 16 GB about 10 ([the journal](write-volume.md)).

## Against Redis and PostgreSQL

At 2a70692, on an idle machine of 32 cores, three alternating runs of each side. Ratios are of medians, with our worst run against their
best in brackets. [The journal](benchmark-baselines.md) tells how the baselines are set up.

| What | Command | Liana | Baseline | Ratio | Target |
|---|---|---|---|---|---|
| Hits on one core, 16 connections × 16 renders in flight | `make compare-hits` | 335,000/s | Redis's sorted sets 37,200 | 9.0 (7.9) | 7 |
| | | | Redis with each list as one value 131,900 | 2.5 (2.3) | 2 |
| The same, 64 × 1 | | 76,500/s | sorted sets 26,900 | **2.8** (2.2) | 3 |
| The feed benchmark in one region, for each core used | `make compare-look-aside`¹ | 67,200/s | look-aside 17,700 | 3.8 (3.2) | 3 |
| The same, highest rate on four cores | | 232,000/s | 62,700 | 3.7 (3.1) | 3 |
| One follower on 8 cores, against itself on one, at 408d902 | `IDS=200000 make compare-cores` | 2,079,000/s | 314,000 | 6.6 (5.9) | 6 |
| The same, all reads of one post | | 2,375,000/s | 375,000 | 6.3 (5.8) | 6 |

With one render in flight on each connection, most of the work is the kernel's, and the ratio varies with the machine: two others gave 2.9 and 3.2, on earlier commits.

¹ With `PEAK_FLAGS="--warm-up 14 --seconds 5 --budget 58"`. In the three passing trials Liana made no stale read, and the look-aside
cache 707, 513 and 1, by up to 6.7 s. Both had two cache servers with the same settings, and could use the page cache; Liana's processes were the larger.

`RUNS=1 IDS=500000 make compare-memory`, at befa79d, gives the growth of resident memory:

| Bytes for each | Liana | Redis | Target |
|---|---|---|---|
| 250-byte object | 296 | 339 | 347 |
| Link in a list of 16 | 20.4 | 24.4 | 24.3 |
| Empty list | 37 | | 48 |

## Other traffic

`make bench WORKLOAD=NAME PEAK_FLAGS="--warm-up 15 --seconds 6 --budget 56"`, once each, at befa79d. The runs had 8 cores
of a busy machine, where fixed costs weigh more and one short stall makes the search settle on too low a rate. So this shows that each is served on time in its
worst region, and how well it caches, but its rates are rough.

| Workload | Renders/s | On time | p99.9, ms | Followers' hits | Renders/s/core |
|---|---|---|---|---|---|
| `weak-skew` | 164,000 | 100% | 42 | 91.4% | 33,200 |
| `mostly-empty` | 179,000 | 99.95% | 80 | 93.5% | 37,100 |
| `moving-hot-set` | 132,000 | 100% | 17 | 95.3% | 31,400 |
| `just-written` | 177,000 | 100% | 16 | 96.3% | 41,700 |
| `big-limits` | 136,000 | 100% | 55 | 96.0% | 32,400 |
| `deep-paging` | 179,000 | 100% | 30 | 96.2% | 38,500 |
| `mid-deletes` | 247,000 | 100% | 34 | 96.4% | 52,700 |
| `fat-payloads` | 73,000 | 100% | 41 | 90.7% | 14,300 |
| `crawler` | 148,000 | 100% | 33 | 94.0% | 31,700 |
| `feed`, with `CACHE_SHARE=20` | 104,000 | 100% | 19 | 79.3% | 22,300 |

## When something fails

`make measure-faults`, at 70% of the highest rate. Each fault lasts 12 s of a 40 s run. The figures are the share of renders on time
in the worst region, and in brackets in its worst 5 s.

| On idle machines of 32 cores | Target | Three runs at d0bee65, at 390,000 to 436,000 renders/s | Three at 2a70692, at 405,000 to 466,000 |
|---|---|---|---|
| A follower dies, and comes back cold | 99.9% | 99.997%, 100%, 99.999% | 100%, **99.0%** (92%), 100% |
| A region is cut off, and healed | 99% | 99.9%, 99.4% (95%), 100% | 100%, 99.95%, 99.9% |
| A leader dies, and comes back, with two copies² | 99% in every 5 s | | 99.6% (**96.5%**), 100%, 100% |
| The same with one copy | | 91% (78%), 90% (75%), 93% (81%) | |
| Twice the highest rate: renders on time, against the highest rate | 80% | | **66%, 65%, 69%** |
| Then back to 99% on time, within | 5 s | | 0 s, 0 s, 0 s |

Each run had its own search (`RUNS=1 PEAK_FLAGS="--warm-up 14 --seconds 5 --budget 66"`). In the overload the load generators share the servers' cores, and
take more of them at twice the load. On only 8 cores that trial kept **46% and 57%**. Later figures, with cores set apart, are for [three regions](../docs/benchmarks.md#when-a-machine-is-slow) and [one](#overload-and-greedy-neighbours).
The load generators name a priority for each page; with clients that name none, the renders of an overload's first three seconds are late too.
The journal has [the attempts](overload.md), and tells why [a node's return costs more than its loss](on-time-through-faults.md).

² `TRIALS=leader DEV_FLAGS="--leaders 2 --copies 2"`, three times after one search, at 386,000 renders/s, with tests running on two of the cores. With one copy, a region whose
leader is down sends its misses to the next, and the renders that have one are often late. A second copy doubles the leaders, and each applies every write. With the servers on four cores, `make measure-second-copy` at 799006f gave
**18%, 18%** and 4% fewer renders for each core at the highest rate, against a target of 15%; an earlier series gave **26%**, 11% and **32%**. At an equal rate it cost 1% to 10% ([the journal](second-copy.md#what-a-second-copy-costs)). That row is from before followers
[hedged their misses](second-copy.md#results), which keeps 99.998% on time while a leader stalls or has a slow disk.

**Reconfiguration** (`SPAN=13 make measure-reconfigure`, 10 cores, at 657ed48, before tickets). The share on time in the worst region, over 13 s. The target is
99.9%. `RATE` was set by hand, and not searched for.

| | One copy, `RATE=110000`: 77,000 renders/s, two runs | Two copies, `RATE=80000`: 56,000 renders/s, one run |
|---|---|---|
| Add or remove a leader; drain or undrain a region | 100% | 100% |
| Restart a leader | **87%**: late for 1.6 s | 100% |
| Replace a dead leader | **52%**: late for 6 s | 100% |

**Thirty minutes** (`make measure-soak`, at 70cac96, alone on 32 cores): 878 million renders at 488,000 a second, none wrong, and **99.68%** on time in
the worst region, against a target of 99.9%. The other regions had 99.70% to 99.89%, and 0.08% of renders were shed. Most of the late ones came in a dozen periods of
up to 20 s. In most of those, reads of the store were waiting for the one disk that all five regions share; in others, a load generator's thread was using its whole core.

**Memory** stayed flat in that run. [memory.md](../docs/operate/memory.md) says how much to allow beyond a node's setting.

## Overload and greedy neighbours

All ran on one virtual machine of 8 cores whose host was shared, without link-time optimization. Repeated runs differed widely.

| One region | Target | In memory: `make measure-overload`, at 5ca3c78 | On disk: `FLOOD=15` or `300 make bench-disk`, from 94cec70 to 5ca3c78 |
|---|---|---|---|
| The highest rate, renders/s | | 126,000, with the nodes on two cores | 87,000 to 101,000 |
| Renders on time at twice that rate, against that rate | 80% | **73%, 72%**, 135% | 136% for 15 s; 147% and 100% for 300 s |
| 99.9% on time again after | 5 s | 1 s, 1 s, 1 s | 1 s, 1 s, 2 s |
| 99% on time after a cold restart of every node | 5 s | 3 s, 3 s, **7 s** | 4 s, once |

[The journal](overload.md#twice-the-rate-measured-again) says how a share can pass 100%. Five minutes at twice the rate ran three times, within 768 MiB. With followers of 236 MiB no node was killed.
With 228 MiB **a follower was killed**, when the leader rose to 251 MiB resident; the table leaves that run out. With the default of 208 MiB, none was, in one run at a rate taken from the run before.

## Writes

`make measure-writes` at befa79d, in five regions on 32 cores and one disk, with builds running at the lowest priority. One run, unless it says more.

| | Target | Measured |
|---|---|---|
| A single write at its home, p50, beyond the round trip to a majority | 10 ms | 3.1 to 4.2 ms in the five regions |
| Loading links with `liana import`, through one region | 100,000 links/s | 125,000 |
| Loading the feed benchmark's graph, which has 0.43 objects for each link | 100,000 links/s | **80,600** |
| The same with `DEV_FLAGS="--leaders 2"` | | **89,800, 91,400, 96,100** |
| 50,000 likes a second of one post, with an inverse, at 10 followers | all saved | all; p99 1.2 s |

On another machine, at 70cac96, the graph loaded at **66,300 to 68,100** in three runs. The load is held back by a single leader's one thread. With two leaders it is the disk, to which the five regions write 12.4 GB.
[The journal](commit-path.md) has the rest.

These ran on a virtual machine of 8 cores, the first three times at 296be8f, and the second once at 18d568c:

| | Target | Measured |
|---|---|---|
| `make measure-updates`: random updates on one leader when a disk read takes 100 µs, with misses on time | 60,000/s | 100,000/s in each run, which is the most that is offered ([journal](applying-writes.md)) |
| `make measure-inverses`: a link with an inverse at 4,096 shards, against 20 | 1.25 times the CPU | 1.21; a plain link took 1.37 times. With shared heartbeats, in four later runs: **1.39**, 1.11, 1.06 and 1.10 ([journal](outbox.md)) |

## Rebuilding a leader

`USERS=300000 CACHE_SHARE=10 SNAPSHOT_RATE=1GiB make measure-rebuild`: one leader of three loses its disk, and is sent 2.7 GiB beside 5,000 renders a second.
All ran on one virtual machine of 8 cores, without link-time optimization. The time includes the node's start. [The journal](ingesting-snapshots.md) has the design.

| | Rebuilt at | Renders on time | Writes, p99 |
|---|---|---|---|
| Through the write-ahead log, at 2d1aa9d | 158, 169 MB/s | 99.86%, 99.99% | 1,614, 557 ms |
| By table files | 311, 318, 345 MB/s | 100% | 55, 56, 58 ms |

The two alternated, and the target was 200 MB/s. The page cache held the store. In the same runs, a leader that had missed the whole load caught up from the log in 50 to 73 s.

## The number of shards

`make measure-shards`: five regions, each with one leader that holds every shard, on the same machine. Each cell has two figures: at 2d1aa9d, and with [shared heartbeats](idle-shards.md).

| Shards | An idle leader, % of a core | MiB | Sends, kB/s | Writes to disk, kB/s | At 200 writes and 2,000 misses a second, % | The slowest write saved after a leader is killed, s |
|---|---|---|---|---|---|---|
| 20 | 4.3, 1.6 | 7, 7 | 17, 8 | 93, 4 | 20, 16 | 2.1, 2.1 |
| 256 | 9.2, 2.8 | 18, 13 | 203, 86 | 165, 5 | 25, 15 | 2.1, 2.0 |
| 1,024 | 24, 6.7 | 45, 30 | 504, 33 | 414, 9 | 40, 24 | 2.1, 2.0 |
| 4,096 | 88, **20** | 155, 93 | 2,024, 126 | 1,372, 23 | 107, 39 | 2.3, 2.1 |

Above 256 shards, an idle follower has no streams open, which is why 1,024 shards send less. The table has one run of each. Further alternating runs at 4,096 shards
gave 88% before, and 23% twice after. Of the writes sent within 0.1 s of the kill, 6 to 15% got an error. Before the change that was 8 to 11%, and once 20%.

## Fan-out and celebrity posts

Everything here ran at 73ee5c4 on 20 cores of one machine, with the load generators and the delays between regions, and mostly with builds beside them
at the lowest priority.

### One post, 200 followers

`FOLLOWERS=40 benchmarks/measure/celebrity.sh`, once: five regions, and a post with a million likes. Its object, count and
newest likes are read 3 million times a second, while it gets 10,000 new likes a second. The servers take 6.4 cores.

| | Target | Measured |
|---|---|---|
| Hits, from cold followers and with no warning | 99.9% | 99.97% |
| Renders on time; and in the first second | 99.9% | 100.000%; 100.000% |
| The same beside 5,000 ordinary renders a second, three times¹ | 99.9% | 100.000% |
| Count and range disagree | never | never |
| A read misses a like acknowledged this long ago | 1 s | 0.2 s at most |
| Store reads for its two items, in five regions | 10 | 10, and in each region one scan of the likes, of 16 or 17 reads |
| p99 of ordinary renders: alone, and three times beside the post¹ | within 2x | 14.7 ms; 19.5, 19.7 and 18.6 |
| 50,000 likes a second | all saved | all, p99 0.6 s |
| The same with an inverse² | all saved | all, p99 3.4 s; reads missed some for **2.1 s** |
| Sent to a follower at 1,000, 10,000 and 50,000 likes a second | far slower growth | 127, 160 and 154 KB/s |
| "Did I like this?" reaches the store, of those who did not | under 5% | 0.3% |
| The same, if the checks begin at the moment that the post turns hot | under 5% | **all for 0.4 s**, then 0.1% |

¹ In nine shorter trials with the same setting, on a busier machine, p99 rose 1.2 to 1.8 times, and once **2.2**; and in four of them the
post's own renders were only **95% to 99%** on time.

² That fills the 20 cores, and in an earlier run **a third** timed out. That step alone on 32 cores, three times: all were saved, p99 1.9 s at worst,
and none missed for over 0.2 s.

### More followers

`FOLLOWERS="10 80" RUNS=1 benchmarks/measure/fan-out.sh`, four times: twice beside builds, and then twice on quieter cores. Each follower gets 60 renders a second from clients that route.
Leaders, load generators and the graph grow with the followers. [The journal](fan-out.md) compares the designs.

| | 50 followers | 400 followers | Target |
|---|---|---|---|
| Changes a second at a follower | 7.4, 7.6, 8.1, 8.2 | 9.2, 9.3, 9.1, 9.0 | within 20%: 17% by medians, **24%** at worst |
| Followers' hits | 89.0% to 89.2% | 90.8% to 91.1% | rising |
| On time, in the worst region | 100% | **98.0%**, 100%, 100%, **99.2%** | |
| Servers' CPU for a render while builds ran on the machine, µs | 658, 561 | 447, 452 | within 20%: it falls |
| The same on quieter cores | 312, 361 | 412, 451 | within 20%: **32%** and **25%** |
| The same, with eight clusters of 50 at once³ so that the machine is as full | 402 to 446 | 451 | within 20%: 7% |

³ `for n in 0 1 2 3 4 5 6 7; do PORT=$((17000 + 200 * n)) FOLLOWERS=10 WARM_RATE=7500 RUNS=2 benchmarks/measure/fan-out.sh & done`.

At so light a load, most of that CPU goes to packets and to waking processes, so it is many times a busy cluster's, and depends on what else
the machine runs. Clients that do not route gain nothing from
more followers: each soon holds the same items, and is sent every change.

Adding or removing a follower moves its own slots and no others, and no share is more than about a quarter above an even one
(`cargo test -p liana-model owners`, in nine clusters of up to 80 followers).

### A thousand nodes

`benchmarks/measure/thousand.sh`: 4,096 shards on 25 leaders, and the rest followers. Memory is resident, shared pages included.

| Nodes | Ready after | An idle follower | An idle leader, on average |
|---|---|---|---|
| 100 | 2 s | 0.20% of a core, 28 MiB, 1 connection | 6.4%, 82 MiB, 7 connections |
| 300 | 3 s | 0.22%, 29 MiB, 1 connection | 8.0%, 83 MiB, 15 connections |
| 1,000 | 4 s | 0.19%, 31 MiB, 1 connection | 7.9%, 84 MiB, 43 connections |

Under load, a follower connects to its region's leaders, and a leader to its region and its shards' other replicas. Those figures are from before
[idle shards shared their heartbeats](#the-number-of-shards).

At 1,000 nodes, a region was cut off twice while 5,000 renders a second went to all the followers, and `liana verify` checked
20 of them. None of its 23 checks found a violation. Writes paused for 2.6 s at most, and followers were current 1.4 s after each network partition ended.
99.95% of the renders were on time (98.7% in the worst second), and none was wrong. A run at 2458357 gave the same, with 99.96%.

## At 1456ea2

The feed benchmark:

| Three alternating runs of each, on 32 idle cores | Renders/s/core | Renders/s | A render's p50 and p99, ms | Resident, all nodes |
|---|---|---|---|---|
| Version 1 | 52,459, 50,027, 49,715 | 667,000, 660,000, 560,000 | 5 to 6; 26 to 28 | 4,025 MiB |
| 1456ea2 | 41,987, 36,926, 37,827 | 528,000, 498,000, 480,000 | 9 to 10; 28 to 30 | 2,888 MiB |
| Ratio of medians (our worst run against version 1's best) | **0.76** (0.70) | **0.75** (0.72) | | 0.72 |

Both had `PEAK_FLAGS="--budget 66 --warm-up 14 --seconds 5"`, and 97% hits at the followers. The target was to be no slower than version 1, and **we miss it**. At an equal rate on 8 cores, an earlier build was within about 5% of version 1.
[The journal](../journal/waking-threads.md) has what we tried.

The change feed, atomic blocks and purges were to make a render at most 5% dearer. [The series before them](../journal/earlier-figures.md#before-the-change-feed) gave 0.82, so by medians **a render is 9% dearer**.
That figure includes every other change since. The runs of each series differ by more than 9%, and their ranges overlap, so three runs cannot settle it.

A graph four times the memory:

| Three alternating runs of each, on 8 cores of an idle machine of 32 | Renders/s/core | Renders/s | Loading, links/s | Stored, MiB |
|---|---|---|---|---|
| Version 1, with 76 MiB for each node | 9,051, 8,250, 8,743 | 16,561, 15,565, 16,627 | 28,000, 26,300, 28,000 | 3,613 |
| 1456ea2, with 208 MiB for each follower and 96 for the leader | 24,895, 29,232, 26,672 | 87,400, 107,700, 82,100 | **98,900, 80,000, 82,500** | 4,580 |
| Ratio of medians (our worst run against version 1's best) | 3.05 (2.75) | 5.3 (4.9) | 2.9 | 1.27 |
| Target | 3 | 3.5 | 100,000 | |

The command was `PEAK_FLAGS="--budget 70 --warm-up 18 --seconds 5" taskset -c 0-7 benchmarks/disk.sh`. Version 1 ran its `scripts/measure/big-data.sh` in the same way, changed only to create its control group inside the current one.
The target of 3 is met by less than the runs differ. [The series before the change feed](../journal/earlier-figures.md#before-the-change-feed) gave 2.8 on another machine, where version 1 was faster. Our own median was 5% higher there.

At its highest rate, 1456ea2 had 88% to 89% hits at the followers. A render took 8 to 9 ms at the median and 31 to 55 ms at p99. A write, which needs one fsync and no other region there, took 10 to 13 ms at the median and 19 to 39 ms at p99.
The machine's disk gave 172,000 to 196,000 random reads a second.

## Before cheaper misses and the recorded profile

The feed benchmark:

| Three alternating runs of each, on 32 idle cores | Renders/s/core | Renders/s | A render's p50 and p99, ms | Resident, all nodes | Loading, links/s |
|---|---|---|---|---|---|
| d155d02d | 36,245, 33,804, 8,833 | 522,000, 510,000, 69,000 | 5 to 12; 28 to 37 | 2,974 MiB | 66,000, 69,000, 26,000 |
| e5cd04ac | 48,090, 49,610, 48,118 | 523,000, 621,000, 647,000 | 13 to 17; 42 to 57 | 2,549 MiB | 60,000, 63,000, 60,000 |

Both had `GENERATORS=3 PEAK_FLAGS="--budget 66 --warm-up 14 --seconds 5"`, the later commit's load generator, and 97% hits at the followers. The host starved the third run of d155d02d, which had 93%.
Against its other two, the median is **1.33 to 1.42 times** as high for each core. The target is 2.2.

A graph four times the memory:

| Three alternating runs of each, on 8 cores of an idle machine of 32 | Renders/s/core | Renders/s | Loading, links/s |
|---|---|---|---|
| d155d02d | 25,429, 23,821, 22,880 | 93,800, 96,100, 92,200 | 71,800, 65,700, 62,700 |
| e5cd04ac | 29,889, 29,709, 33,344 | 65,900, 72,000, 78,000 | 64,100, 70,000, 61,600 |
| Ratio of medians; the target for each core is 2 | **1.25** | **0.77** | 0.98 |

The command was `PEAK_FLAGS="--budget 62 --warm-up 18 --seconds 5" taskset -c 0-7 benchmarks/disk.sh`, with the later commit's load generator for both. **The highest rate fell** between them. It is bound by the disk, and [later builds read less](misses-on-the-worker.md#the-result).
At that rate, e5cd04ac had 89% hits at the followers, and a render took 8 to 9 ms at the median and 36 to 49 ms at p99. The machine's disk gave 71,000 to 188,000 random reads a second.

## Before 29eaef6f

Many of these ran on a saturated machine, and say more about it than about the code.

### Writes at the highest rate

At the highest rate of 1456ea2, a write took 420 ms at the median and 1.0 s at p99, because most writes cross regions to their shard's home and many wait for an inverse link. About 1% of reads missed a write that another
client had had acknowledged, by 0.2 s at most, which [promise 4](../docs/reference/promises.md) allows.

### Stock clients through the proxy

These are three alternating runs on an idle machine of 32 cores. The servers had four of them, and the proxy had eight threads.

| `USERS=20000 LENGTH=5 RATES=peak PEAK_FLAGS="--warm-up 2 --seconds 3 --budget 36"`, at b899dd6e | Our client | Through the proxy |
|---|---|---|
| The highest rate found, in thousands of renders/s | 197, 189, 188 | 63, 66, 69 |
| On time in a further run at that rate | 71%, 93%, 100% | 100% in each |
| The servers' µs for a render | 15.1, 14.7, 13.3 | **31.5, 29.9, 25.6** |
| The proxy's own µs for a render | | 88, 87, 79 |

So a stock client costs the servers **twice what ours does** through the proxy, and the proxy itself costs more than they do. Two thirds of its time is the kernel's.
An idle proxy adds 68 to 119 µs to the median hit. [The journal](proxy.md#what-it-costs) has the profile.

### Bulk loads

`make measure-bulk` imports links from CSV into five regions and 20 shards, with their inverses. The target is 1,000,000 links/s on 32 cores, and **it has not been shown**.
Each size below ran once, in a build without link-time optimization, on 32 cores that other work kept at a load average over 100. So the CPU time says more than the rate.

| `LINKS` | 1,000,000 | 10,000,000 |
|---|---|---|
| Seconds | 9.8 | 36.1 |
| CPU seconds of all processes | 12.3 | 85.2 |
| Of those, the five leaders | 10.1 | 71.5 |
| Of those, the import | 0.8 | 7.7 |
| MiB written by each leader | 116 | 1,155 |
| Peak MiB of a leader | 225 | 214 |
| Peak MiB of the import | 122 | 331 |

One thread reads the input, at about 2 million rows a second. [The journal](bulk-loads.md) has the time of each phase.

### When a machine is slow

`make bench-stalls LENGTH=20 PEAK_FLAGS="--warm-up 12 --seconds 5 --budget 62"` at 6bcaa19, built without LTO. The table's rows were spread over three rented machines of 8 cores, and `ROWS` chooses which to run.
Three regions had two leaders, four followers and two copies each. The servers had five cores, and the load generators, which do what the Rust client does by default, had the other three.
The load was 85,000 renders/s, which is 70% of the highest rate. One row replays [stalls that were recorded on real machines](../benchmarks/data/README.md). That replay had one region of 8 leaders and 32 followers, at 38,000. The figures are the share on time in the worst region. No answer was wrong.

| Fault | Target | Each run |
|---|---|---|
| One follower at a time stops for 200 ms, every 2 s | 99.9% | 99.997%, 99.95%, **99.24%** |
| One leader at a time does | 99.9% | 99.991%, 99.98%, 99.96% |
| One follower has a third of the CPU that it needs | 99.9% | 99.995%, 99.97%, 99.96% |
| One leader's disk takes 50 ms³ | 99.9% | 99.995%, 99.997%, **97.0%**; 100%, 99.998%, **99.60%**; **99.89%**, 99.99%, 100% |
| The recorded stalls, with the recording's slowest follower also short of CPU | 99.9% | 99.998%, **99.75%**, 99.98% |
| A leader is killed, and returns | 99.9%, and 99% in every 5 s | 100%, 99.996%, 100%; the worst 5 s had 99.98% |

³ Three runs of 30 s on each of three machines, with the changes up to 5106d91, at 141,000, 66,000 and 77,000 renders/s.

- The first row was repeated at 1456ea2, on 8 cores of a busy machine (a load average of 12 to 25, on 32 cores), at 68,600 renders/s. It gave **99.81%**, 99.90% and 99.996%.
- The other late seconds in three regions came while the leaders compacted, on cores that were already full. In the run of the replay that missed its target, the machine's host took up to 1.7 of its cores.

### Writes and commits

`make measure-writes` at 35ca504, once, in five regions on 32 idle cores and one disk:

| | Target | Measured |
|---|---|---|
| A single write in its home region, p50 | 10 ms more than the round trip to a majority | 94 to 178 ms by region, which is 3.1 to 3.7 ms more |
| `liana import` of links, through one region | 100,000 links/s | 101,000 |
| 50,000 likes a second of one post, with an inverse, at 10 followers | all saved | all saved; p99 was 0.95 s |

It ran once more at 1456ea2, on a busy machine (a load average of 13 to 41, on 32 cores). A single write took 93 to 178 ms, which is 3.0 to 3.5 ms more than the round trip.
The import reached **50,800** links/s. Of the likes, **45,300** a second were saved, and 36,628 in all got errors, the first of which was `OVERLOADED`. Those two rates have not been repeated on an idle machine.

`make measure-commits` writes from every region to ids in every region. It ran three times on a busy machine (a load average of 65 to 150, on 32 cores), without LTO. [The journal](local-commits.md) has the floors.

| In five regions, ms | Target | Measured |
|---|---|---|
| An object, p50 | 240 | **255, 246, 246** |
| A link with an inverse, p50 | 400 | **435, 445, 426** |
| The same, p99 | 620 | **649, 638**, 618 |
| A block with 20 links, p50 | 350 | **428, 429, 422** |
| The same, with inverses | 520 | **625, 622, 603** |

### Likes, counters, caps and expiry

`make measure-everyday` ran in five regions. Ten nodes and the load generators shared four cores with compilers, at a load average of 60 to 130 on 32 cores.
With no other load from the trial, all of 500 renders a second were on time. [The journal](everyday-writes.md#what-missed-its-target) discusses the misses, which are in bold.

| Trial | Target | Each run |
|---|---|---|
| Double taps with one winner | All | 200, 200, 200 of 200 |
| Blocked followers who stay | None | 0, 0, 0 of 200 |
| A follow with its check, against a plain one | No slower | 648/646, 642/649, 632/631 ms |
| 500,000 increments of one counter, offered over 10 s | Exact, and no backlog | Exact, after 10.6, **12.7**, 10.9, **12.5** and **14.2** s |
| The slowest read of that counter | 100 ms | 27, 67, 25, 45, **149** ms |
| Renders on time meanwhile | 99.9% | **99.6, 90.7, 98.8, 97.9, 62.1%** |
| A fan-out to 1,000 full inboxes, capped against plain (median of five) | Within 20% | 487/456, 452/441, 465/467 ms |
| The first of those five | Within 20% | 569/475, 473/463, 553/470 ms |
| A million adds to one list, capped against plain | Within 20% | **32/25, 48/37, 45/33 s** |
| The next 1,000 adds | Within 20% | 116/113, 133/125, 137/123 ms |
| One Python batch to 20,000 inboxes | 2 s | 1.91, **2.25**, 1.82, 1.62, **2.53** s |
| A million expiries in a minute, of objects without links | 5 s late | At most 2.0 and 2.3 s in a sample |
| Renders on time meanwhile | All | **98.3, 99.89%** |

### Renders during a backup

**It has not been shown that renders stay 99.9% on time during a full backup.** `ONLY=renders USERS=6000 DEV_FLAGS="--threads 1"` has been run only at a load average of 200 to 500. At 70% of the highest rate,
the worst region then had 89%, 83% and 67% on time with no backup, and 67%, 49% and 52% during full backups that followed each other without a pause.

### What the change feed cost

Of the figures in the table above, only the first row was measured with a change feed. Its median was 92,000 before the feed and the other changes of that time. The next are from three clusters of one region that ran at the same time on four cores of a busy machine: one with
`--feed-size 0`, and two with the default feed. Each was loaded by `liana bench load`, and then given `liana bench run --route --rate 8000 --seconds 15` five times. Every node had one thread,
the leader 48 MiB and each follower 24 MiB.

| | No feed | Feed | Feed in the graph's tables, as it first was |
|---|---|---|---|
| 50,000 users, in the page cache: CPU for a render, µs | 88.4 | 89.2 | 88.2 |
| Links/s of the load | 28,900 | 25,300 | 26,600 |
| MiB written by the load | 2,674 | 4,140 | 4,722 |
| 60,000 users, with 450 MiB for all nodes and their page cache: CPU for a render, µs | 99.2 | 102.1 | 99.3 |
| Links/s of the load | 22,400 | 20,900 | 20,500 |
| MiB written by the load | 3,175 | 5,111 | 5,589 |

Single runs differed by up to 14% either way, so these show no difference in the cost of a render. A miss reads none of the feed's tables. A large import is 7 to 12% slower, so a first import
can run with `--feed-size 0`. With the first layout, on idle cores, the main job cost the same within 1%, and `make bench-disk` cost 4% more at a fixed rate. Neither has been repeated on an idle machine since.
[The journal](change-feed.md#a-column-family-of-its-own) has the bytes that each layout writes.

### Following PostgreSQL

| Cluster | Copy, rows/s | Written, rows/s | Worst lag | Time to catch up at the end |
|---|---|---|---|---|
| One region, with 200,000 rows and 30 s of writes | 29,000 | 9,996 | 1.8 s | 0.5 s |
| Five regions | 61,000 | 9,925 | 10 s | 2.2 s |
| Five regions | 31,000 | 10,025 | 9.4 s | 3.0 s |
| Five regions | 28,000 | 9,951 | 17 s | 3.6 s |
| Five regions | 49,000 | 9,498 | 7.9 s | 4.1 s |
| Five regions | 40,000 | 9,956 | **26 s, and it did not keep up** | 22 s |

In five regions the lag was about 3 s at best, since a change waits for two batches that each cross the world. The command used under 200 MiB, and about half a core.

Those runs had batches of at most 50,000 items, which [limited the rate](following-postgresql.md#why-five-regions-did-not-always-keep-up). Batches now grow while there is a backlog. With
`USERS=100000 DEV_FLAGS="--regions virginia,singapore,sao-paulo --followers 1 --threads 1"`, on the same busy machine, the command works off a backlog at 27,000 rows a second instead of 19,000, in 260 MiB.
One run in five regions (`LENGTH=30 USERS=100000 DEV_FLAGS="--followers 1 --threads 1"`, at a load average of 110) kept up with a lag of at most 3.4 s, and worked off the backlog at 15,000 rows a second.

### The feed benchmark on a starved host

| Three alternating runs of each, on 32 cores | Renders/s/core | Renders/s | A render's p99, ms | Resident, all nodes | Loading, links/s | Seconds that the host kept the cores waiting |
|---|---|---|---|---|---|---|
| d155d02d | 36,675, 21,081, 35,558 | 486,000, 195,000, 568,000 | 27, 40, 45 | 2,978 MiB | 55,000, 61,000, 71,000 | 60, 181, 1 |
| 1be69448 | 9,183, 29,409, 57,237 | 85,000, 195,000, 592,000 | 7, 20, 36 | 2,442 MiB | 62,000, 36,000, 72,000 | 93, 602, 11 |

Both had `GENERATORS=3 PEAK_FLAGS="--budget 66 --warm-up 14 --seconds 5"` and the later commit's load generator. The waits also cover the disk job below, which followed each run.
Only the third pair had a quiet host, and its ratio for each core is **1.61**. That of the medians is **0.83**, and the target is 2.2. A search that ends at a low rate also costs more for each render.
**The first run of 1be69448 is unexplained**: the host's waits may not account for it.

We repeated that series on a quieter host, and printed every trial. d155d02d gave 33,948, 35,691 and 35,767, and 29eaef6f gave 58,973, 59,062 and 50,825, at 611,000 to 667,000 renders/s. That is **1.65** times by medians.
The 9,183 did not recur in those three searches or in five later ones: no trial that we printed failed below 620,000. So we found no stall of ours, but that run's own trials were not kept.
One failed trial is enough for such a result, since the search never again tries a higher rate.

Single searches with `GENERATORS=4` and `5` gave 60,131 at 675,000 and 53,269 at 609,000. With five, trials failed while the generator's busiest thread was half idle, so its threads are no longer the limit.
The default is now four. The full search with four and a cheaper generator gave 4% to 5% higher rates for both builds, and 6% to 10% less for each core. So none of the gain for each core comes from that change of method.

### A graph four times the memory, on a starved host

| Three alternating runs of each, on 8 cores of the same machine | Renders/s/core | Renders/s | A render's p99, ms | The disk's own limit, in thousands of reads a second |
|---|---|---|---|---|
| d155d02d | 21,382, 16,059, 23,587 | 91,200, 62,100, 94,800 | 61, 49, 65 | 161, 131, 167 |
| 1be69448 | 46,286, 33,230, 47,972 | 113,000, 93,800, 107,000 | 49, 56, 46 | 179, 179, 180 |
| Ratio of medians, and of the quiet third pair; the target for each core is 2 | 2.16; 2.03 | 1.17; 1.13 | | |

The command was `PEAK_FLAGS="--budget 62 --warm-up 18 --seconds 5" taskset -c 0-7 benchmarks/disk.sh`, with the later commit's load generator for both. No node was killed.
The highest rate is [bound by the disk](misses-on-the-worker.md#the-result), which was faster in the later commit's runs.

`make compare-disk` holds Redis, as a look-aside cache in front of a tuned PostgreSQL, to the same graph and memory. Each row is one pair of runs on a virtual machine of 8 cores, with Liana at 4657adf. The machines differ in speed.

| Liana: renders/s/core, and renders/s | Redis and PostgreSQL | Ratios; the target for both is 3 |
|---|---|---|
| 44,741; 132,956 | 6,626; 25,702 | 6.8; 5.2 |
| 23,498; 73,543 | 3,660; 14,585 | 6.4; 5.0 |
| 24,127; 78,782 | 4,311; 14,633 | 5.6; 5.4 |

One more pair ran at 1456ea2, on 8 cores of a machine whose cores and disk other work shared (a load average of 12 to 20 or more, on 32 cores). Liana gave 15,619 for each core and 23,115 in all,
and Redis and PostgreSQL gave 4,264 and 16,396. Those are ratios of 3.7 and **1.4**. The pair has not been repeated on an idle machine, where that build reached 82,100 or more.

### Loading into five regions

The last series gave **70,600, 72,200 and 64,400** links/s, beside 80,500, 68,800 and 67,900 for version 1.

### Continuous backup

`make measure-backup ONLY=data` uses a standalone server, a folder, and a million links with inverses. These are three runs on 24 cores of a machine with a load average of 60 to 130, built without LTO.

| What | Runs |
|---|---|
| Changes saved from a backlog, for each second of the backup's CPU | 1.15, 1.20 and 1.45 million, in 67 MiB |
| The same, for each second | 585,000, 539,000 and 489,000 |
| Bytes uploaded after 1% of the links get new times, as a share of a full backup | 0.56% each time |
| A restore from a full backup and a few changes, in links a second | 232,000, 174,000 and 175,000. One earlier run gave 57,000. |
| A restore from changes alone | 180,000, 157,000 and 168,000 |
| `liana import --bulk` of the same links | 373,000, 308,000 and 300,000 |
| From a purge of 74,000 links to the end of its undo | 10.2, 11.2 and 10.7 s |

So a restore reaches only **about 60%** of a bulk load's rate. The target is the same rate.

## The feed benchmark at 123f6232

| Three alternating runs of each | Renders/s/core | Renders/s | A render's p99, ms | Resident MiB, median | Steal |
|---|---|---|---|---|---|
| 123f6232 | 59,910, 51,717, 53,108 | 692,000, 664,000, 680,000 | 43, 48, 45 | 2,626 | 1, 1, 2 |
| d155d02d | 33,578, 31,662, 34,121 | 527,000, 493,000, 522,000 | 39, 39, 35 | 3,025 | 1, 15, 1 |
| Version 1 | 45,699, 50,603, 46,042 | 532,000, 651,000, 597,000 | 27, 28, 28 | 3,950 | 11, 6, 5 |

By medians, a core serves **1.58 times** as many renders as at d155d02d, and the target is 2.2. The worst run against the best gives 1.52. Against version 1, the medians give 1.15.

The first two rows used the full search and 123f6232's load generator, with `GENERATORS=4`, which is now the default on 32 cores. It omits the words `LOAD n` that our clients add to each `READ`, since d155d02d lacks them.
Version 1 used its own generator, with two threads for each region, and `PEAK_FLAGS="--budget 66 --warm-up 14 --seconds 5"`.

Those runs loaded **80,700, 79,000 and 78,500** links/s, and version 1's loaded 72,300, 69,600 and 73,200.
With one follower at a time stalled, 29eaef6f had 99.998%, 99.997% and 99.998% on time, at 335,000 renders/s.

## The disk benchmark at 123f6232

| Three runs of each, on 8 cores | Renders/s/core | Renders/s | A render's p99, ms | The disk's own limit, in thousands of reads a second |
|---|---|---|---|---|
| 123f6232 | 45,385, 45,147, 45,330 | 91,900, 112,000, 102,000 | 35, 48, 44 | 187, 185, 163 |
| d155d02d | 22,632, 25,153, 20,792 | 83,500, 102,000, 84,200 | 46, 48, 47 | 171, 197, 171 |
| Redis and PostgreSQL | 3,622, 3,669, 3,447 | 16,600, 17,800, 16,400 | 36, 34, 33 | |

| 123f6232 against | Target for each core | By medians | Our worst run against its best | Renders/s, by medians |
|---|---|---|---|---|
| d155d02d | 2 | 2.00 | **1.79** | 1.21 |
| Redis and PostgreSQL | 10 | 12.5 | 12.3 | 6.1 |

All ran with `PEAK_FLAGS="--budget 62 --warm-up 18 --seconds 5" taskset -c 0-7` and 123f6232's load generator. The two builds alternated, with no steal, and no node was killed.
Redis and PostgreSQL had three searches in a row after one load, between the first pair and the second, with 20 s of steal in all. Our highest rate is [bound by the disk](misses-on-the-worker.md#the-result).

`FLOOD=300 make bench-disk` offers twice the highest rate for five minutes. In three runs with the default memory, no node was killed. The last two, at 4657adf, finished 141% and 134% of the highest rate on time, and were 99.9% on time again within 2 s.
There is little slack: with followers of 228 MiB, **one was killed** for lack of memory.

## At 59ea7688, on a starved host

`make bench` ran with the full search, and 59ea7688's load generator for both builds. From the second pair on, the host took about a quarter of the cores. One failed trial caps a search, so those pairs say little about either build.

| Three alternating runs of each | Renders/s/core | Renders/s | Steal |
|---|---|---|---|
| 59ea7688 | 50,250, 25,315, 8,391 | 463,000, 192,000, 65,700 | 40, 1,192, 1,595 |
| d155d02d | 32,894, 4,076, 14,510 | 464,000, 30,400, 131,000 | 53, 1,145, 1,056 |

The ratio is **1.74** by medians, **1.53** in the first pair, and **0.26** for the worst run against the best.

`ROWS=follower-stall make bench-stalls` then gave **98.6%**, 99.999% and **78.2%** on time, at 300,000 renders/s. The host took 189 core-seconds during its search and its three runs, but we did not record when.

## Before the runs of dfe2c5e0

### The fleet, in runs that did not alternate

| µs for a render, through proxies, at 8 followers | The servers, in each run | Followers | Leader | Proxies | Clients | p50 and p99, ms | Packets | Followers busy |
|---|---|---|---|---|---|---|---|---|
| d8c3579b | 130, 128, 129 | 108 | 21 | 160 | 106 | 4.6, 14 | 11.4 | 97% of four cores |
| 3459e405, with a tick of 6 ms | 53 | 38 | 14 | 105 | 104 | 19, 30 | 1.7 | 17% |
| The same, with plans | 52 | 37 | 14 | 87 | 69 | 17, 26 | 1.8 | 16% |

These are 36,000 renders/s. The last two rows are single runs of 5 s on another machine, which did not alternate with the first.

| µs for a render, directly, at 8 followers | The servers, in each run | Followers | Leader | Clients | p50 and p99, ms | Packets | Followers busy |
|---|---|---|---|---|---|---|---|
| d8c3579b, our clients | 248, 245, 249 | 217 | 30 | 204 | 0.7, 3.5 | 17.9 | 54% |
| d8c3579b, stock cluster clients | 252, 251, 237 | 220 | 31 | 203 | 0.7, 3.7 | 16.9 | 55% |
| 3459e405, our clients | 187, 197, 177, 175 | 160 | 22 | 148 | 3.1, 5.7 | 17.1 | 40% |
| 968114e7, our clients, with plans | 110, 105, 103 | 77 | 28 | 66 | 2.9, 6.2 | 3.2 | |

These are 20,000 renders/s, in runs of 5 to 10 s. Unchanged programs cost **0.73** times what they did, against a target of 0.7, and plans **0.42** times, against 0.3. Plans hit 82% of the time, and other reads 92%.
These rows are from different machines, and did not alternate. But with its [beats](beats.md) switched off, between those runs, 3459e405 cost 244 µs, as d8c3579b does.

| d8c3579b's servers, in each run | 4 followers | Packets; busy | 28 followers | Packets; busy |
|---|---|---|---|---|
| Through its proxy, at 36,000 renders/s on four cores | 124, 123, 123 | 12.1; 92% | 134, 134, 134 | 11.2; 100% |
| Our clients, at 10,000 and 35,000 | 244, 245, 245 | 16.7; 51% | 304, 304, 301 | 19.9; 70% |

Later builds have not been measured at those sizes. Single figures are medians. Every run was 100.000% on time, and steal was under 3%.
Equal runs differ by up to a tenth, and machines of this kind by more: on another, d8c3579b's followers cost 155 µs for our clients at twice the rate. [The journal](beats.md) says what each change gained, and what remains.

### The feed benchmark at 2acc6a22

| Three runs of each | Renders/s/core | Renders/s | A render's p99, ms | Resident MiB, median | Steal |
|---|---|---|---|---|---|
| 2acc6a22 | 41,506, 45,060, 46,888 | 415,000, 525,000, 523,000 | 34, 47, 49 | 2,574 | 248, 161, 116 |
| d155d02d | 26,118, 26,735, 28,269 | 325,000, 328,000, 367,000 | 36, 33, 37 | 2,984 | 326, 260, 183 |
| Version 1 | 46,487, 44,154, 43,310 | 655,000, 600,000, 642,000 | 29, 38, 32 | 4,023 | 0, 162, 15 |

By medians, a core serves **1.69 times** as many renders as at d155d02d, and the target is 2.2. The worst run against the best gives 1.47.

The first two rows alternated, with `PEAK_FLAGS="--budget 66 --warm-up 14 --seconds 5"` and 2acc6a22's load generator. It omits the words `LOAD n` that our clients add to each `READ`, since d155d02d lacks them.
Version 1 used the full search and its own generator, on another machine with less steal. Against it, the medians give 1.02.

The host matters: it took 4% to 10% of the cores in the first two rows. [On a quiet host](#the-feed-benchmark-at-123f6232), 123f6232 gave 53,108 for each core, which was 1.15 times version 1.
[On a starved one](#at-59ea7688-on-a-starved-host), 59ea7688 gave as little as **8,391**.

### Other traffic at 29eaef6f

`make compare-release` offers 20,000 renders/s to three regions on 8 cores. Other trials used the other cores meanwhile. The target is that nothing got slower, and every run was 100% on time.

| The servers' µs for a render, in alternating runs | d155d02d | 29eaef6f | Ratio of medians |
|---|---|---|---|
| `feed` | 190, 195, 197 | 162, 161, 163 | 0.83 |
| `weak-skew` | 200, 202, 207 | 166, 168, 171 | 0.83 |
| `mostly-empty` | 184, 187, 192 | 161, 157, 162 | 0.86 |
| `moving-hot-set` | 199, 195, 199 | 169, 168, 166 | 0.85 |
| `just-written` | 192, 194, 194 | 161, 167, 160 | 0.83 |
| `big-limits` | 193, 195, 191 | 157, 157, 157 | 0.81 |
| `deep-paging` | 193, 188, 184 | 167, 166, 161 | 0.88 |
| `mid-deletes` | 194, 191, 180 | 152, 156, 159 | 0.82 |
| `fat-payloads` | 180, 182, 188 | 162, 161, 164 | 0.89 |
| `crawler` | 198, 192, 201 | 165, 167, 167 | 0.84 |
| `tls` | 197, 198, 195 | 166, 173, 167 | 0.85 |
| `two-copies` | 219, 230, 226 | 182, 182, 179 | 0.80 |
| `255-shards` | 199, 184, 193 | 167, 160, 162 | 0.84 |
| `stock-client` | 175, 185, 173 | 130, 140, 149 | 0.80 |

HTTP, the Python and TypeScript clients, and larger graphs were not compared in this way.

### The deep store at 129f7619

The earlier build is 028a7722. The later, 129f7619, adds [growing buffers](sizing-the-store.md) and [the feed's segments](feed-segments.md). **It misses every target but that for stalls at the fixed rate.**

| With `TURNOVER=0.6 FLOOD=15` | Target | Earlier | Now |
|---|---|---|---|
| µs for a write | 70 | 140, 162, 164 | **106, 103, 115** |
| Of which compaction | | 56, 65, 66 | 34, 33, 36 |
| KB to disk for a write | 6 | 12.1, 12.3, 12.3 | **8.3, 8.3, 8.5** |
| Of which compaction | | 7.8, 7.8, 7.8 | 4.2, 4.1, 4.3 |
| Write stalls | none | 0, 2, 9 | 0, 0, 0 |
| The most on disk, against the run's end | | 1.02, 1.00, 1.00 | 1.11, 1.11, 1.09 |
| The leader's peak MiB, with a setting of 192 | | 187, 180, 188 | 282, 337, 285 |
| µs for a cold miss, at 30,000 a second | | 49, 50, 50 | 49, 50, 53 |
| Writes a second in a flood of 15 s | 200,000 | 25,600, 25,000, 25,000 | **41,600, 42,300, 39,900** |
| Stalls in that flood | none | 707, 679, 685 | 38, 35, 59 |
| Its writes that failed, of about 380,000 and 620,000 | | 0, 0, 0 | **4,199, 6,742, 1,976** |

- The flood keeps 24,576 writes in flight, whatever the leader can take. At 129f7619 they gathered at the busiest shard, where some timed out. No acknowledged write was lost.

## The projection before the whole job was measured

**Its 520 machines left out the cold misses.** [The present projection](../docs/scale.md#a-projection-threadleaf) starts from one benchmark that has them.

**This is arithmetic, and not a measurement.** Suppose a social network, Threadleaf, whose peak is 200 million renders and 4 million writes a second, on 8 TB in five regions and 4,096 shards.
Its machines have 32 cores, and are half busy. The aim is 300 of them, which allows 24 µs for a render. **The measured costs give 520 if the clients batch their reads, and [880 if they are independent](#with-independent-clients).** Both need hosts that are not shared.

Both columns start from [the run of 250 nodes](small-nodes-at-scale.md#growth). That run has Threadleaf's share of writes, and its CPU includes each write at all ten replicas.
From 2,000 to 4,000 renders a second for each node, its CPU fits a line: 0.17 cores for each node, and 33 µs for each render. The slope is 33 µs at 25 nodes too, and 38 at 100.
The first column extends that line to one large node on each machine. The second takes the whole cost at the highest rate that was offered, 76 µs, on nodes of one core.

**Both add 8 µs for compaction**, which that run hardly had. In [a scale model of a store of 285 GB](../docs/benchmarks.md#a-deep-store), compactions and flushes cost each replica about 40 µs for a write,
and it wrote 8.3 KB in all. Fifty renders bring one write, at ten replicas. That needs [the largest buffers](../docs/operate/runbook.md#large-stores), and so more free disk than the table has. With the smallest it is twice as much.

| | At 41 µs a render | At 84 µs |
|---|---|---|
| Machines in all | **520** | **1,050** |
| Followers and leaders in each region | 28 and 76 | 69 and 141 |
| Cache on each machine, for 2 TB in a region | 19 GB | 10 GB |
| Disk of each leader, for two copies and half of it free | 420 GB | 230 GB |
| Replicas on each leader | 108 | 58 |
| Writes that each leader applies, besides their inverses | 105,000 a second | 57,000 |
| What it writes to its disk | **0.9 GB a second** | 0.5 GB |
| Reads of the store at each leader, which are 14% of all reads | 740,000 a second | 400,000 |
| Traffic from leaders to each follower, besides its replies to clients | 12 Gbit/s | 5 Gbit/s |
| Traffic between regions, in all: the run's 150 Gbit/s, less [what relays save](../docs/benchmarks.md#what-a-second-copy-costs) | 90 Gbit/s | 90 Gbit/s |

**The disks would wear out.** A day at the peak writes 75 TB on each leader of the first column, and so overwrites its disk 180 times. Drives are commonly rated for one to three such writes a day,
so endurance, and not capacity, decides how much flash a leader needs. **No leader has been shown to take either column's writes**: on a virtual machine's disk, the model took about 41,000 a second.

Thousands of shards add little to this. [4,096 idle replicas](../docs/benchmarks.md#the-number-of-shards) cost a fifth of a core, which makes two cores for the whole cluster. A write costs most when it has a log entry to itself.
Each shard of the run took at most 50 writes a second, and Threadleaf's would take 1,000, so their entries would be fuller. At equal load for each node, 1,600 shards on 1,000 nodes cost 6% more than 400 on 250, though on other machines.
[The costs on one machine](cells-on-real-machines.md#the-projection) give a similar total without compaction: about 460 machines, where the first column would have 420.

**The least certain part is that a large node is as cheap for each render as a small one.** A follower on 16 cores [served only six times](../docs/benchmarks.md#blocking-clients-and-many-cores) as much as on one. [Nodes of eight cores](../docs/scale.md#five-regions-on-2008-cores) cost 137 µs or more for a render, on starved hosts.
The leaders' disks come next, since the run's stores were in the page cache, and few disks take half a million reads a second beside such writes. More cache is the cheaper remedy, because these machines would have memory to spare. TLS and proxies are not counted.

### With independent clients

The run's load generators put many renders in each packet, which a fleet of application processes cannot do. This estimate starts from [`make bench-fleet`](../docs/benchmarks.md#a-fleet-of-independent-clients) instead, which has all regions' writes at one copy on a shallow store.

| For a render | µs | From |
|---|---|---|
| Followers and the first copy, through proxies | 54 | `make bench-fleet` |
| The first copy's compactions, flushes and reads from disk | 5 | A tenth of a write, at 54 of the 103 µs of `make bench-deep` |
| The second copy | 10 | A tenth of a whole write |
| The servers in all | **70**, from the unrounded parts | That makes **880 machines**, or 750 with one copy. |
| The proxies, which run on the application's hosts | 106 | That is 21,000 busy cores, beside the servers' 14,000. |
