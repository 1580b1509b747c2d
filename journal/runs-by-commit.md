# Benchmark runs, by commit

This entry names the commit behind each figure of [the benchmarks](../docs/benchmarks.md), with every run and the builds that it was compared with. Its first three sections have been replaced by
[later runs](cost-of-the-later-fixes.md), and [another entry](earlier-figures.md) has older ones.

- A *render* is ten reads in three dependent rounds, and is *on time* if it ends within 100 ms of when it was due. There is one write for every 500 reads. [The journal](benchmark-workload.md) describes the graph and the traffic.
- The *highest rate* is the highest at which 99.9% of each region's renders are on time, and a *search* is the series of trials that finds it. A *flood* is a load far above that rate. *Renders/s/core* divides it by the CPU time of all server processes.
- Load is open-loop, fsync is on, an error counts as late, and every answer is checked. No run here gave a wrong answer.
- Each run was on one machine, which also ran the load generators and imitated the delays between regions. Machines are noisy, so trust ratios more than rates.
- Unless a section names another machine, it was an idle virtual one with 32 AMD EPYC cores and 128 GiB. *Steal* is the core-seconds that its host gave to others. Builds had [the recorded profile](../pgo/README.md) from 29eaef6f on.
- d8c3579b was then the previous release, d155d02d the one before, and *version 1* is 6fd6d29. dfe2c5e0 was timed with the profile of its release. **Missed targets are in bold.**

## The whole main job

`make bench-together` has all of Threadleaf's conditions at once: [a fleet's clients](#a-fleet-of-independent-clients) behind proxies, two copies of [a deep store](#a-deep-store) that is read with direct I/O, and five regions' writes.
It reports one region's CPU for a render.

- **Each of the two leaders** is a 1:256 model of 285 GB with 24 GiB of memory, and has four workers. They share eight cores and the disk. The other regions' stores are in memory, and their CPU is not counted.
- **Four followers** have a core each, and together cache a quarter of the graph. Each proxy sees 28, as in the fleet's benchmark.
- The store is loaded and then aged by 600,000 writes, and every run starts from a copy of it. The caches are filled before the first trial.

The builds alternated three times from one store, with `FILL=24 TRIALS="proxy:24000/15 reads:50000/5 batch:50000/6 proxy:54000/7"`. 3f0fbc8e is the baseline, and [costs what 1d5d46e6 does](the-whole-job.md).
**8bc01bd3 takes 0.77 to 0.79 of its CPU, and misses every target for cost.**

| µs for a render | 3f0fbc8e | 8bc01bd3 | Ratio of medians | Target |
|---|---|---|---|---|
| The servers at half load, 24,000 renders/s | 112, 108, 111 | 86, 79, 90 | **0.77** | 0.75 |
| At 54,000, which is about the highest rate | 102†, 92†, 103† | 74, 80†, 83 | **0.79** | 0.75 |
| At 50,000, with clients that batch | 85, 81, 83 | 63, 65, 70 | **0.78** | 0.75 |
| The leaders, for each miss, with those clients and no writes | 41, 43, 45 | **26, 22, 28** | 0.62 | 14 µs |
| Both copies' writes and compaction: what that leaves of the leaders | 21, 20, 19 | **16, 21, 20** | 1.03 | 16 µs |
| The proxies at half load | 103, 104, 103 | **94, 89, 95** | 0.91 | 60 µs |

† The host took 1% to 10% of the CPU.

| Renders/s | % on time: 3f0fbc8e | 8bc01bd3 | Its p99, ms; the target is 30 | Its followers and leaders, µs |
|---|---|---|---|---|
| 24,000 | 100, 100, 100 | 100, 100, 100 | 29, 28, **30.6** | 36 and 50 |
| 54,000 | **97.4†, 99.5†, 98.7†** | 99.999, **98.9†, 99.1** | **34, 108†, 91** | 35 and 45 |
| 50,000, with clients that batch | **99.5**, 100, 100 | 100, 100, 100 | 26, 27, 30 | 30 and 35 |

A write's median wait at half load was 163 to 165 ms with either build. These cases of 8bc01bd3 have only one run each, on another machine, whose host took 8% to 45% of the CPU:

- With twice the followers' memory, at 42,000 renders/s, a render had 0.31 misses in place of 0.7, and cost the servers **77 µs**. The target is 45.
- With plans, the proxies took **90 µs**, against 98 for the baseline. The target is 50.
- At 38,000 renders/s, 99.92% were on time when a leader was killed, and **98.6%** when a follower was too. 311 writes failed with the leader, and the load generator does not retry them.
  On a calm machine, the slightly earlier b9dfda48 kept 100% through both, in one run.

[The journal](the-whole-job.md#what-stands-in-the-way) says what stands in the way, and what other traffic costs.

## A fleet of independent clients

A real fleet has thousands of processes with one render in flight each, so its requests cannot share packets as those of [the feed benchmark](#the-feed-benchmark) do.
`make bench-fleet` offers that benchmark's graph and traffic in this shape, at a fixed rate, and reports the CPU for a render in one region.

The two builds alternated three times, with `WARM_UP=5 LENGTH=7` and `LOADED`. **The host starved three of the six runs**, which are marked †, so the ratios are those of the first pair.
[An earlier and calmer series](fleet-benchmark.md#the-first-alternating-table) had nearly the same ratios by medians.

| µs for a render, at 8 followers | d8c3579b | dfe2c5e0 | Ratio | Target | The earlier series |
|---|---|---|---|---|---|
| Through proxies, with plans: the servers | 146, 92†, 61† | 53, 56†, 52 | **0.36** | 0.33 | **0.35** |
| The proxies themselves | 164, 142†, 110† | 85, 89†, 83 | **0.52** | 0.4 | **0.51** |
| Our clients, with plans and no proxy | 251, 272†, 297† | 98, 146†, 95 | **0.39** | 0.3 | **0.40** |
| An unchanged program, through proxies | 146, 92†, 61† | 51, 60†, 54 | 0.35 | 0.5 | 0.35 |
| An unchanged program, with no proxy | 251, 272†, 297† | 171, 239†, 180 | 0.68 | 0.7 | **0.71** |

The last target is met by less than the runs differ. A starved proxy of d8c3579b falls behind, which fills its packets and makes it cheaper: its second run was 99.997% on time, and in its third no render was. All other runs were 100.000% on time.

| The first pair in full | Renders/s | Followers | Leader | Proxies | Clients | p50 and p99, ms | Hits | Packets | Followers busy |
|---|---|---|---|---|---|---|---|---|---|
| d8c3579b, through proxies | 36,000 | 123 | 23 | 164 | 105 | 7.6, 18 | 92% | 9.5 | 55% |
| dfe2c5e0 | 36,000 | 37 | 14 | 102 | 102 | 19, 29 | 92% | 2.0 | 17% |
| With plans | 34,100 | 38 | 15 | 85 | 72 | 17, 25 | 92% | 1.8 | 16% |
| d8c3579b, our clients | 20,100 | 218 | 33 | | 201 | 0.7, 3.4 | 92% | 17.8 | 55% |
| dfe2c5e0 | 20,000 | 148 | 23 | | 143 | 3.1, 5.3 | 93% | 17.0 | 37% |
| With plans | 19,000 | 71 | 27 | | 67 | 2.6, 11 | 80% | 3.3 | 17% |

So the CPU is bought with latency. The target for p99 is 30 ms, and through proxies our starved run had **60 ms**, or **32** with plans. A render is counted for every ten items read, and a plan's steps are sometimes empty.

**Giving the followers half of the leader's memory**, with `LEAN_LEADERS=1`, raises their hits to 95%. Through proxies with a tick of 6 ms, that took the servers from 52 to 46 µs with plans, and from 53 to 45 without, in one run each. The tables above leave this gain out.

At 4 followers and 18,000 renders/s, one calm pair through proxies took the servers from 163 µs to 55, or 54 with plans. The proxies went from 159 to 94 and 79.
**28 followers and stock cluster clients have not been timed on this build.** [The journal](fleet-benchmark.md#what-stands-in-the-way) says what stands in the way of each target.

- **Clients.** There are 1,024, or 512 for each proxy. Each has its own connections, and one render or write at a time. A render that finds no idle client waits, which counts as latency.
  In the shape `own` each routes as our clients do, in `cluster` it is a stock cluster client with a pipeline for each round, and in `proxy` it sends each round to a real `liana proxy` as one `READ`.
- **Five regions** run, and each is sent its own writes, so the measured leader stores a write for every 100 reads. The other four get no renders, and their CPU is not counted.
- **Memory.** The region's followers together cache a quarter of the graph, and its one leader another quarter.
- **The rate** is the same for every build, and is meant to keep the followers' cores half busy. A cheaper build leaves them less busy, which counts against it, since a busier follower wakes less often. Each follower has one thread, and a core to itself.
  28 followers share 14 cores, or 7 behind proxies.
- **Each proxy sees 28 followers**, and carries 6,000 renders/s on one thread. The region really has 28, and [a preloaded `connect`](../benchmarks/lib/fold_ports.c) leads the proxy's 28 links to the 4 or 8 that are measured, while the others idle.
  So an unchanged proxy of any build splits, waits and sends as it would for 28, and no flag tells it how long to gather. Of 8 followers, four get four links and four get three.
- *Packets* are TCP segments between the followers and their clients or proxies, in both directions. The network is loopback, without TLS, and a sender pays for its packet's delivery. The clients' CPU includes checking every answer.

`FOLLOWERS="4 8 28"`, `SHAPES` and `PLANS` choose the runs, and `EARLIER=PATH RUNS=3` alternates with another build under this build's load generator. [The journal](fleet-benchmark.md) gives the reasons.

## The feed benchmark

`make bench` runs five regions on a graph of 438 MiB. Each cache holds a quarter of the graph, and **the whole store fits in the page cache**.

| Three alternating runs of each | Renders/s/core | Renders/s | A render's p99, ms | Resident MiB, median |
|---|---|---|---|---|
| dfe2c5e0 | 55,118, 38,920†, 58,388 | 713,000, 294,000†, 713,000 | 52, 21†, 44 | 2,525 |
| d8c3579b | 54,215, 23,704†, 42,939† | 702,000, 215,000†, 366,000† | 48, 17†, 20† | 2,493 |

† The host starved these runs. It took 230 to 570 core-seconds during each, with the other benchmarks of its turn, and at most 11 during the others. So the medians, which give 1.28, mean nothing.

In the calm pair, a core serves **1.02 times** as many renders as at d8c3579b, and the target is 1.3. [A calmer series](fleet-benchmark.md#the-first-alternating-table) gave **1.05** by medians.
Version 1 was not run again. [On idle machines](earlier-figures.md#before-the-change-feed) of this kind it gave about 50,000 for each core, in 4,080 MiB, so our median is 1.1 times that.

The runs had `GENERATORS=3 PEAK_FLAGS="--budget 44 --warm-up 9 --seconds 4"`, which is a shortened search, and `LOADED`. `SERVER` put each build under dfe2c5e0's load generator.

At the highest rate of 2acc6a22, a write took 0.3 s at the median and 0.6 s at p99, because most writes cross regions. About 0.5% of reads missed a write that another
client had had acknowledged, by 0.14 s at most, which [promise 4](../docs/reference/promises.md) allows.

### Far below the highest rate

These runs of 6 s each followed a search, with two load generator threads for each region. `make measure-low-rates` makes longer ones. The target is half of d155d02d's cost, with a median wait of at most 5 ms.

| The servers' µs for a render, in alternating runs | d155d02d | 29eaef6f | Ratio of medians | Median wait |
|---|---|---|---|---|
| 8,000 renders/s | 429, 416, 333 | 424, 287, 374 | **0.90** | 0.6 ms |
| 20,000 renders/s | 249, 212, 229 | 189, 178, 187 | **0.82** | 0.6 ms |

### Other traffic

`make compare-release` offers 20,000 renders/s to three regions on 8 cores. The target is that nothing got slower, and every run was 100% on time. Each case is one pair of runs, with `USERS=6000 LENGTH=3`.

| The servers' µs for a render | d8c3579b | 8005e445 | Ratio |
|---|---|---|---|
| `just-written` | 169 | 147 | 0.87 |
| `fat-payloads` | 191 | 166 | 0.87 |
| `tls` | 183 | 163 | 0.89 |
| `two-copies` | 195 | 168 | 0.86 |
| `255-shards` | 190 | 164 | 0.87 |
| `stock-client` | 171 | 151 | 0.88 |

The other seven workloads, the Python and TypeScript clients, and larger graphs were not compared in this way.

`make compare-lone-client` has the clients that gain nothing from batching. One follower and its leader share two cores, and the runs alternated.

| Requests a second | d8c3579b | 8005e445 | Ratio of medians |
|---|---|---|---|
| One blocking client: hits | 9,474, 10,016, 9,722 | 9,552, 9,666, 10,695 | 0.99 |
| Misses | 3,309, 2,918, 3,412 | 2,992, 3,088, 3,724 | **0.93** |
| Writes | 1,050, 919, 1,184 | 1,015, 1,054, 1,313 | 1.00 |
| HTTP, on one connection | 4,709, 4,686, 5,032 | 4,014, 4,730, 4,934 | 1.00 |
| HTTP, on 16 | 25,077, 23,881, 24,572 | 27,149, 20,936, 26,814 | 1.09 |

The two builds' ranges overlap in every row, so these runs cannot show a change of under a tenth. One more pair, with dfe2c5e0, gave **0.97**, 1.02, **0.95**, **0.91** and 1.04.

### Hits on one core

`LOADS=16x16 make compare-hits` at 29eaef6f, with Valkey 9.1.0 as `redis-server`. The target is twice the rate of serialized values.

| | Thousands of renders/s | Liana's median against it | Liana's worst run against its best |
|---|---|---|---|
| Liana | 333, 345, 304 | | |
| Valkey, with serialized values | 124, 165, 207 | 2.02 | **1.47** |
| Valkey, with sorted sets | 80, 54, 80 | 4.2 | 3.8 |

Valkey's runs differ so much that the target is not clearly met.

### A stock cluster client

`make measure-stock-client` drives the feed benchmark as a [Redis Cluster client](../docs/use/cluster-clients.md) does: one request at a time on each connection, a command
for each id, and no tickets, hedges or batching of different users' reads. The figures are the servers' µs for a render, in three alternating runs. Every run had at least 99.9% on time, and 92% to 96% hits.

| `LENGTH=6 RATES="8000 20000 peak"`, at 799006f | Our client | Each command alone | Each round as a pipeline |
|---|---|---|---|
| At 8,000 renders/s | 333, 329, 283 | 298, 317, 291 | 308, 300, 301 |
| At 20,000 renders/s | 171, 166, 168 | 178, 164, 174 | 162, 166, 164 |
| At each client's highest rate | 51, 44, 42 | **141, 140, 137** | **165, 143, 157** |
| That rate, in thousands of renders/s | 72, 84, 88 | **25, 27, 26** | **21, 25, 22** |

All five regions shared four cores of an idle virtual machine, and the load generators had the other four. The build had no link-time optimization. The searches vary:
an earlier series gave 35,000 to 42,000 renders/s with pipelines.

At equal rates a stock client costs the same as ours. But it cannot batch as the load grows, so **its highest rate is 0.31 times ours, at 3.2 times the CPU for a render**.
Two thirds of a follower's time is the kernel's, for one `recv` and one `send` for each request. [Three attempts](stock-client-cost.md) to cut that cost were not worth keeping.

### Stock clients through the proxy

`make measure-proxy` drives one region with blocking clients of [the proxy](../docs/use/proxy.md): one `READ` for each round, and one request at a time on each connection.
The servers had four cores, and the proxy had eight threads. All runs were 100% on time.

| `USERS=20000 LENGTH=5 RATES=peak PEAK_FLAGS="--warm-up 2 --seconds 3 --budget 31"`, at 29eaef6f | Our client | Through the proxy |
|---|---|---|
| The highest rate, in thousands of renders/s | 227, 235, 231 | 81, 74, 76 |
| The servers' µs for a render | 10.9, 9.8, 10.3 | **18.0, 18.9, 19.9** |
| The proxy's own µs for a render | | 66, 67, 66 |

So a stock client costs the servers **1.8 times** what ours does, against a target of 1.25. The proxy itself costs more than they do, and two thirds of its time is the kernel's.
An idle proxy adds 67, 68 and 65 µs to the median hit, against a target of 200. [The journal](proxy.md#what-it-costs) has the profile.

## A graph four times the memory

`make bench-disk` runs the same traffic in one region, on a graph of 3 GB. A leader and two followers share 768 MiB, page cache included, and the store is read with direct I/O ([the journal](disk-reads.md)).

| Three alternating runs of each, on 8 cores | Renders/s/core | Renders/s | A render's p99, ms | The disk's own limit, in thousands of reads a second |
|---|---|---|---|---|
| dfe2c5e0 | 41,694, 30,016†, 40,489 | 107,000, 88,200†, 96,600 | 58, 73†, 41 | 164, 140†, 178 |
| d8c3579b | 39,382, 19,630†, 33,274† | 104,000, 49,000†, 95,000† | 70, 59†, 65† | 165, 80†, 140† |

† The host starved these runs, as it did [the feed benchmark's](#the-feed-benchmark). The calm pair gives **1.06 times**, against a target of 1.25.
The runs had `PEAK_FLAGS="--budget 47 --warm-up 12 --seconds 4"`, `LOADED` and one load generator.

`make compare-disk` holds Redis, as a look-aside cache in front of a tuned PostgreSQL, to the same graph and memory. It was last compared with an earlier build.

| Three runs of each, on 8 cores | Renders/s/core | Renders/s | A render's p99, ms | The disk's own limit, in thousands of reads a second | Steal |
|---|---|---|---|---|---|
| 59ea7688 | 40,216, 41,211, 35,849 | 94,800, 105,000, 87,900 | 43, 52, 41 | 182, 162, 142 | 0, 6, 6 |
| d155d02d | 23,960, 13,021, 22,337 | 85,700, 55,500, 79,800 | 40, 52, 44 | 161, 117, 176 | 9, 12, 0 |
| Redis and PostgreSQL | 3,622, 3,669, 3,447 | 16,600, 17,800, 16,400 | 36, 34, 33 | | 20 in all |

| 59ea7688 against | Target for each core | By medians | Our worst run against its best | Renders/s, by medians |
|---|---|---|---|---|
| d155d02d | 2 | **1.80** | **1.50** | 1.19 |
| Redis and PostgreSQL | 10 | 11.1 | **9.8** | 5.7 |

All ran under `taskset -c 0-7`. The two builds alternated, with the full search and 59ea7688's load generator, and no node was killed. Our highest rate is [bound by the disk](misses-on-the-worker.md#the-result).
Redis and PostgreSQL ran in [an earlier series](earlier-figures.md#the-disk-benchmark-at-123f6232), with shorter searches, on another machine of the same kind.

`FLOOD=300 make bench-disk` offers twice the highest rate for five minutes. In one run on those cores at 4e08cfb6, that was 223,000 renders/s, and no node was killed. It finished 81% of the highest rate on time, and was 99.9% on time again after **14 s**, against 5.
There is little slack: in an earlier run with followers of 228 MiB, **one was killed** for lack of memory.

## A graph ten times the memory

`make measure-big-graph`: the same traffic on a graph of 32.6 GB, with a tenth of that for the nodes and their page cache. It offers 70% of the highest rate for 30 minutes.
The one run so far was made by hand on two virtual machines of 8 cores, with a build from before 18070d6 ([the journal](big-graph.md), [each minute](../docs/results/big-graph.txt)).

| | Target | Measured |
|---|---|---|
| On time at 34,000 renders/s | 99.9% | **99.79%** |
| Resident memory | flat | 509 to 546 MiB on a leader, and 839 to 841 on a follower |
| Write stalls | none | none; p99 of writes was 20 ms |

Of the late renders, 89% came in seconds when the network between the two machines retransmitted packets.
A smaller run on one such machine, `USERS=1000000 MINUTES=7 GENERATORS=2 make measure-big-graph` at 439e131, had 9.6 GB in 917 MiB. It was 100.000% on time at 36,000 renders/s, with no write stall.

## Loading

| `make measure-load` | Target | Measured | Version 1 |
|---|---|---|---|
| Links/s into five regions, in the runs of `make bench` above, where version 1 had another machine | 150,000 | **53,000, 53,200, 52,600** | 79,300, 68,300, 76,100 |
| The same with `USERS=48000` on 8 cores, where five regions are short of CPU, at 439e131 | | **37,700 to 42,500** | 51,700 to 60,700 |
| Bytes written to disk for each byte of 438 MiB, in one region, once, at 7b82fe4¹ | half of version 1's | **5.7** | 6.9 |

¹ With `DEV_FLAGS="--regions local --survive nothing --threads 1" LEADER_MEMORY=96MiB`. A graph of 3 GB takes 9.0, and one of 16 GB about 10.
The journal explains [what limits a load](loading.md), and [why half the bytes needs another design](write-volume.md).

### What the change feed costs

Against `--feed-size 0`, a render cost 1% to 3% more, which was within the noise. A large import was 7% to 12% slower and wrote about 60% more, so a first import can run without the feed.
[Those runs](earlier-figures.md#what-the-change-feed-cost) shared four cores of a busy machine. `make measure-feed` makes the same comparison.

Beside 1 and 50 connections that read the feed without pause
(`NEIGHBOURS="change feed" make measure-neighbours`), all of another client's reads were on time, and the slowest took 23 ms and 44 ms.

## Bulk loads

`make measure-bulk` imports links from CSV into five regions and 20 shards, with their inverses. Ten times the links took nine times as long. [The journal](bulk-loads.md) has the time of each phase.

| `LINKS` | 10 million, three times at 29eaef6f | 100 million, once at 123f6232 |
|---|---|---|
| Links/s; the target is 1,000,000 | **583,000, 569,000, 535,000** | **649,000** |
| CPU seconds of the five leaders; of the import | 70, 71, 76; 7.8, 7.6, 8.8 | 888; 78 |
| MiB written by each leader | 1,262, 1,305, 1,283 | 17,785 |
| Peak MiB of a leader; of the import | 208, 206, 203; 300, 300, 408 | 368; 404 |

The search for refusals before the close takes time, during which clients are served. These runs alternated on three cores of a busy machine, and the builds differ in other ways too.

| Seconds | d8c3579b | 4a7e8687 |
|---|---|---|
| `make measure-bulk LINKS=3000000` | 13.5, 14.8, 15.2 | 15.5, 16.3, 18.0 |
| A million small objects into a standalone server that has another million, so that each must be read | 1.5, 1.2, 1.5 | **6.7, 7.7, 6.9** |

## Blocking clients and many cores

`RUNS=3 make compare-blocking` at 296be8f, on an idle virtual machine of 8 cores: one command at a time, 31% writes, and four cores for each side's servers.
These are the medians, in thousands of commands a second. The rate never fell as clients were added: each doubling gave at least 1.24 times as much.
The target was also to equal PostgreSQL at every count. [The journal](single-write-latency.md) tells why a few clients do not.

| Clients | 1 | 2 | 4 | 8 | 16 | 32 | 64 | 128 | 256 |
|---|---|---|---|---|---|---|---|---|---|
| Liana | 3.9 | 8.0 | 13.1 | 19.6 | 32.9 | 65.6 | 81.2 | 108.2 | 138.0 |
| PostgreSQL | 5.1 | 9.6 | 14.4 | 26.7 | 36.1 | 52.9 | 43.1 | 40.9 | 34.7 |
| Ratio | **0.76** | **0.84** | **0.91** | **0.73** | **0.91** | 1.24 | 1.9 | 2.6 | 4.0 |

Two counts were repeated on 8 of the 32 cores. One client got 2.7, 3.1 and 3.3 from 29eaef6f, and 2.7, 3.3 and 3.2 from d155d02d. Eight got 16.0, 18.0 and 18.1, against 15.6, 18.2 and 18.7.
So nothing has changed: 29eaef6f had **0.68 to 0.79** times PostgreSQL's rate.

| Three runs each | Command | Target | Measured |
|---|---|---|---|
| A miss with the store in memory, 8 blocking clients, on that machine | `make measure-miss` | median under 1 ms | 0.26, 0.27, 0.27 ms |
| One leader on 8 cores against one, for misses¹ | `make measure-leader-cores` | 5 times | 5.3, 5.5, 5.3; about 860,000/s |
| The same, for writes | | 5 times | **4.7, 4.9**, 5.1; about 290,000/s |
| One follower on 16 cores against one, at 4.4% misses and the usual writes¹ | `make measure-follower-cores` | | 5.7, 6.1, 6.1 times the rate; about 1,120,000 renders/s |
| Its renders for each busy core, against those of 16 followers of one thread on the same cores² | | 0.95 | **0.75, 0.79**; 71,100 and 77,700, against 95,000 and 98,300 |

¹ On an idle machine of 32 cores: the leader at 891dd78 with the changes up to 18d4f88, and the follower at 35ca504. The follower's leader and load generators had the other 16 cores
([the journal](follower-partitions.md#on-an-idle-machine)).

² Two runs at 4a7e8687, on such a machine. Each tier has one network thread, which [would fill a core](threads-of-a-large-node.md) at about 1.1 million misses a second on a leader, and at 29 busy cores on this follower.

## On noisy hosts

`make bench-noisy` offers 6,000 renders/s to one region of 8 leaders, 12 followers and two copies, through the real proxy or the real Rust client. Every node is stopped for 40% of the time, in stops of 2 to 20 ms.
Five followers, and two leaders that share shards, are *starved*: they lose 93% of the time. The figures are the share of renders that were late, in `LENGTH=40` seconds from the start of the starving. The target is 0.05%.

| Three runs of each | Clients | The whole run, % | The last 20 s, % | p99, ms |
|---|---|---|---|---|
| Nobody is starved | Proxy | 0, 0, 0 | 0, 0, 0.001 | 51 |
| d8c3579b | Proxy | **0.18, 0.22, 0.19** | **0.12, 0.18, 0.18** | 78 to 81 |
| | Rust | **0.25, 0.30, 0.26** | **0.18, 0.22, 0.20** | 82 to 85 |
| 0d77d0a5, with balancing paused | Proxy | **0.08, 0.11, 0.08** | **0.06, 0.11**, 0.02 | 68 to 69 |
| | Rust | **0.10, 0.17, 0.13** | **0.08, 0.14**, 0.04 | 69 to 72 |
| 0d77d0a5 | Proxy | **0.08, 0.11, 0.11** | 0, 0, 0.003 | 65 to 68 |
| | Rust | **0.12, 0.13, 0.12** | 0, 0, 0 | 67 to 68 |

So the target is met once [the work has moved](../docs/operate/repair.md#when-a-machine-is-slow), which took 11 s with these shards of 11 MB, and is missed until then. Larger shards take longer.
A line's three runs ran side by side, on eight cores each, and the builds took turns. There was no steal, no render failed, and no answer was wrong.

Each of these rows is one run through the proxy, with no noise, and with one core for each leader.

| `ROWS` | Load | On time | The target is 99.9% |
|---|---|---|---|
| `hot` | 4,000 renders/s for 12 s, while one post is offered 200,000 likes a second | 99.95%, with 89,000 saved | Without [shorter entries and ticks](slow-machines.md#a-hot-shard), **99.5%** |
| `apart` | The same likes, and 3,000 renders/s for 25 s, with four leaders and two copies | **99.8%**, with 62,000 saved | 99.99% in the last 5 s |

### Losing and restarting followers

These rows have one leader on one core, and four followers with 10 MB of cache each, at 70% of the highest rate that was 99.9% on time. That was 18,800 renders/s through the proxy, and 9,600 through the Rust client.
Each row had eight cores for everything, of which the clients had three, so the clients may have set that rate. The build was 4a7e8687. There was no steal, no render failed, and no answer was wrong.

| `ROWS` and `BUILDS` | What happens | On time, % | Hits before and during the roll, % | p99, ms |
|---|---|---|---|---|
| The target | | 99.9 | Down by at most 1 | |
| `lost present` | One follower is killed, and starts cold after 15 s | 100, 100, 100 | | 33, 10, 12 |
| `rolled present` | `liana roll` restarts all four, in 15 and 44 s | 100, 100 | 83.8 to 84.3, 83.6 to 84.2 | 22, 11 |
| The same, with the Rust client | In 15 and 15 s | 100, 99.901 | 81.4 to 82.7, 80.8 to 82.6 | **102**, 34 |
| `rolled cold` | The same as the second, without saved caches, in 20 s | 100 | **83.5 to 81.4** | 17 |

**Only the first row has three runs.** A roll's share on time counts its own seconds, and the p99 is of the whole run. So in the Rust client's first run, over 1% of all renders were late, before or after the roll, and we do not know why.
The hits were still rising when the rolls began, which flatters them by up to two points.

A follower with two threads saved 2 million entries of 585 MiB in 0.7 s, and loaded them in 0.8 s. That is one run, on a crowded machine.

## When a machine is slow

`make bench-stalls` offers 70% of the highest rate to three regions, each with two leaders, four followers and two copies. The load generators do what the Rust client does by default.
The figures are the share on time in the worst region, and the target is 99.9%. These runs are of 29eaef6f, with `LENGTH=20 PEAK_FLAGS="--budget 66 --warm-up 14 --seconds 5"`, at 335,000 renders/s. The first row is of 2acc6a22, at 317,000.

| Fault | Each run | Steal |
|---|---|---|
| One follower at a time stops for 200 ms, every 2 s | 99.998%, 99.997%, 99.998% | 204, with its search |
| One leader at a time does | 99.999%, 99.998%, **96.3%** | 89, with the next row |
| A leader is killed, and returns | 100%, 100%, 100% | |
| One leader's disk takes 50 ms | 100%, 100%, 100% | 1 |

The steal may explain the one miss, but we have not shown that. The same holds for [a series on a starved host](earlier-figures.md#at-59ea7688-on-a-starved-host), in which the first row fell to **98.6%** and **78.2%**. Some writes got `UNKNOWN` or `UNAVAILABLE` in the last two rows.

The other rows last ran at 6bcaa19, without link-time optimization, on virtual machines of 8 cores, at 85,000 renders/s. One replays [stalls that were recorded on real machines](../benchmarks/data/README.md),
in one region of 8 leaders and 32 followers, at 38,000.

| Fault | Target | Each run |
|---|---|---|
| One follower has a third of the CPU that it needs | 99.9% | 99.995%, 99.97%, 99.96% |
| The recorded stalls, with the recording's slowest follower also short of CPU | 99.9% | 99.998%, **99.75%**, 99.98% |
| Every node restarts cold | 99% within 5 s | within 2 s, 2 s, 2 s |
| Twice the highest rate¹: useful work (renders on time) | 80% of that rate | 196%, 184%, 168% |
| From 5 s after its end | 99.9% | 100%, 100%, **99.896%** |
| Three times the highest rate¹: useful work | | 225%, 181%, 166% |
| From 5 s after its end | | 99.70%, 98.97%, 99.96% |
| Twice the highest rate, with `SHARE_CORES=1`: useful work | 80% of that rate | **4%, 4%, 7%** |
| From 5 s after its end | 99.9% | **94.2%, 98.6%, 99.6%** |
| No fault, for 30 minutes² | 99.9% | 99.953%; the worst 5 s had 86% |

¹ The servers had three cores, so that the load generators could offer the flood. Their highest rate with 99.9% on time was 37,000, but they can finish about twice as many, which is how a share passes 100%.
So twice that rate is a mild overload, in which 1% to 13% of renders were refused. At three times, 23% to 33% were.
The figure after a flood is the share over all of the remaining seconds together, so a single second may be lower. The task also prints the second from which every second has 99.9%.

² One run, at 95e5ad4, with four times the graph and all cores shared, at 50,000 renders/s. Of 90 million renders, 26,000 were late, and 23,000 of those in four seconds during which the host took up to 1.1 cores.

- **With shared cores, the load generators are what is overloaded.** Replies wait in their sockets, where no follower can see them. An application that is short of CPU must refuse pages itself. [The journal](overload-trial.md) has the evidence.
- **A slow disk can make renders late for a few seconds**, while followers find it out and leave that leader. [Earlier runs](earlier-figures.md#when-a-machine-is-slow) fell to 97.0% in that way. Writes whose primary is on that disk are slow, and the primary moves only once they wait for a second.
- Longer series with a follower that is short of CPU [missed the target much more often](overload-trial.md#the-starved-follower), as their writes doubled the share of cache misses, or the host took cores.
- In the replay that missed its target, the machine's host took up to 1.7 of its cores.
- Hedges were at most 0.23% of reads.
- The replay stopped real processes on one machine. Hedging has not been run on a large cluster of real machines since it was built into the clients.

### A killed follower

`TRIALS=follower make measure-faults` kills one of a region's two followers in the feed benchmark, and starts it cold 12 s later. Each run lasted 40 s on a new cluster, and the target is 99.9%.

| Share of the highest rate, which was 648,000 | Commit | On time in the worst region | In its worst 5 s |
|---|---|---|---|
| 70% | ed53cd5e | **92.6%, 94.0%, 92.3%** | 76%, 79%, 73% |
| 35% | 4e08cfb6 twice, and 59ea7688 | 99.985%, 99.986%, 99.982% | 99.92%, 99.93%, 99.91% |

At 70% those builds [shed renders with CPU to spare](bugs/batching-sheds-with-idle-cpu.md). Since that fix, only runs of 26 s have been made, which count the fault for more. They gave **92.8%, 94.7% and 97.3%** at 70%, against 81% and 83% before, and 99.98% at 52%.
At 70% the survivor's one thread is now full, so [size a region with one follower down](../docs/operate/runbook.md#size).

### Lossy links

`make measure-lossy-links` at 123f6232 adds 120 ms of jitter between regions, and loses 1% of the packets. The worst region had **99.66%**, 99.98% and **99.74%** on time, against a target of 99.9%.
The stalest read was 2.8 s old, and 10 of 270,000 writes failed. These runs had 24 cores, while PostgreSQL loaded a graph on the other cores and the same disk.
Before [misses were kept in their region](lossy-links.md), 29eaef6f gave 98.4%, 96.7% and 97.1% on an idle machine.

### What a second copy costs

`make measure-second-copy` at 799006f, with the servers on four cores of a virtual machine. At the highest rate, two copies gave **18%, 18%** and 4% fewer renders for each core than one, against a target of 15%.
The search is noisy: an earlier series gave **26%**, 11% and **32%**. At an equal rate the cost was 1% to 10% ([the journal](second-copy.md#what-a-second-copy-costs)).

`RUNS=1 USERS=3000 make measure-relayed-log` offers 3,000 writes a second to three shards in three regions. This is one run of 35637021, without link-time optimization, on four cores of a busy machine, so trust the bytes most.

| For a write | One copy | Two, in format 12 | Two, with [the relayed log](../docs/internals/failover.md#the-relayed-log) | Target |
|---|---|---|---|---|
| Bytes between regions, forwarded writes included | 1,060 | 1,838 | 1,086, which is **0.59** times | 0.5 times |
| µs at a first copy | 94 | 94 | 86 | |
| µs at a second copy | | 72 | **69** | 15 |

### Our clients against raw commands

`make measure-clients` at 51bde9d, on an idle virtual machine of 8 cores, three runs in which the two sides alternate every 100 ms. The raw commands go through redis-py with hiredis, or ioredis, to
one follower, and are not decoded. Ours are split between two followers. The target is 90% ([the journal](app-clients.md#the-cost-of-one-call)).

| Client | Renders/s | Share of the raw rate |
|---|---|---|
| Python asyncio, 32 tasks | 9,500 | 154%, 157%, 154% |
| TypeScript, 32 at a time | 26,500 | 133%, 128%, 127% |
| Python asyncio, one task | 2,700 | 95%, 92%, 94% |
| TypeScript, one at a time | 4,000 | 100%, 97%, 95% |
| Python, blocking, one thread | 3,000 | **87%, 83%, 83%** |

### A hydrated timeline

`make measure-timeline` reads the newest 50 posts of 1,000 follows from one blocking Python client, with their quotes, counts, labels, authors, blocks and the viewer's likes. That is about 2,650 items
with reads, and 2,400 with a [plan](../docs/reference/protocol.md#a-page-in-one-request). Each figure is the median page, or the followers' mean CPU time for a page, in one of three runs. The versions alternated on three cores of a busy machine, so the runs differ widely.

| Viewer | Version and way | A page, ms | At the followers, ms | Misses |
|---|---|---|---|---|
| New | d8c3579b, reads | 38.5, 18.7, 31.5 | 3.41, 2.13, 2.68 | 0 |
| | 09f61aa6, reads | 32.5, 27.9, 27.9 | 3.12, 2.82, 2.84 | 0 |
| | 09f61aa6, a plan | 11.2, 9.5, 6.9 | **2.03, 1.72, 1.57** | 0 |
| With 3,000 likes | d8c3579b, reads | 38.8, 35.9, 34.1 | 3.73, 3.53, 3.21 | 165 |
| | 09f61aa6, reads | 30.6, 29.6, 25.1 | 2.69, 2.96, 2.49 | 0 |
| | 09f61aa6, a plan | 13.7, 10.3, 7.5 | **2.10**, 1.72, 1.51 | 0 |

The targets are 15 ms for a page, which a plan meets, and half of d8c3579b's time at the followers. By medians, a plan takes **64%** of that time for a new viewer, and 49% for one with likes.

## Overload and greedy neighbours

`make measure-overload` at 5106d91 runs one region whose store is in memory, on a virtual machine of 8 cores, without link-time optimization. The nodes have two cores, and their highest rate was 120,000 renders/s.

| | Target | Three runs |
|---|---|---|
| Renders on time at twice the highest rate, against that rate | 80% | 134%, 120%, 120% |
| 99.9% on time again after | 5 s | 1 s, 1 s, 1 s |
| 99% on time after a cold restart of every node | 5 s | 2 s, 2 s, 2 s |

The followers refused 32% to 39% of the flood's renders. A share can pass 100% because the servers can finish more renders than they can finish with 99.9% on time.

`make measure-neighbours` times an ordinary client's hits and misses, some at priority 0, beside one greedy neighbour after another. The target is 99.9% on time, and no refusal.
These are three runs at bdda083, on an idle virtual machine of 8 cores, without link-time optimization. Each neighbour lasted 8 s, beside 6,000 reads. No read was refused in any run.

| Beside | On time | The longest wait in any run, ms |
|---|---|---|
| Endless small hits; endless `LINK.GET`s of a cached list; ranges of 62 MiB; endless pages at offset 100,000; 5,000 idle connections | 100% in all three | 37 |
| A crawler; a crawler at priority 99; 50 crawlers; a crawler that keeps reconnecting | 100% in all three | 86 |
| `READ`s of 80 objects of 1 MiB; endless `READ`s of 400; writes of 1 MiB on 20 connections; 200 unfinished commands | 100% in all three | 79 |
| 500 connections that never read | 100% in all three | 100 |
| 400 HTTP clients that never read | 100%, 99.93%, 100% | 108 |
| Small writes on 20 connections | 100%, 99.95%, 100% | 109 |
| Endless hits of 1 MiB | 100%, 100%, 99.90% | 109 |
| Endless ranges of 62 MiB on 10 connections | 99.93%, 100%, 99.98% | 107 |
| Endless `OBJ.MERGE`s into an object of 1 MiB | **99.57%**, 99.97%, 100% | 135 |

The last five rows have no margin. In shorter trials of nearly the same code, the ranges on 10 connections fell to **99.5%**. [The journal](short-iterations.md) says where the time goes.
With settings of 256 MiB, the follower held 762 MiB at most, and the leader 521, which is within [the margins](../docs/operate/memory.md).

## Writes

These are three runs each at 29eaef6f, in five regions on one disk. `make measure-commits` writes from every region to ids in every region, and [the journal](local-commits.md) has the floors.

| `make measure-commits`, ms | Target | Measured |
|---|---|---|
| An object, p50 | 240 | 208, 210, 208 |
| A link with an inverse, p50 | 400 | 364, 355, 358 |
| The same, p99 | 620 | 570, 578, 560 |
| A block with 20 links, p50 | 350 | **357, 356, 358** |
| The same, with inverses | 520 | 519, 511, **521** |

| `make measure-writes` | Target | Measured |
|---|---|---|
| A single write in its home region, p50 | 10 ms more than the round trip to a majority | 94 to 180 ms by region, which is 3.8 to 4.6 ms more |
| `liana import` of links through one region, links/s | 100,000 | **91,000, 88,000, 81,400** |
| 50,000 likes a second of one post, with an inverse, at 10 followers | all saved | No like got an error, and all renders were on time |

### What a write costs

The load is writes alone, in the feed benchmark's mix, each with a `ONCE` key. [The journal](write-cost.md#how-we-measured) describes it, but no task repeats it.
The builds alternated on 8 cores, while other trials used the other cores and the same disk.

| For each write | Target | d155d02d | 29eaef6f |
|---|---|---|---|
| Five regions at 10,000 a second: CPU on each replica, µs | 35 | 70, 71, 75 | **42, 41, 44** |
| A link with an inverse in those runs: p50, ms | 400 | 679, 659, 660 | 385, 396, 391 |
| The same, p99 | 620 | 1,125, 1,106, 1,111 | 580, **660**, 598 |
| One replica at 30,000 a second for 50 s: KB to disk, with compaction | 2.2 | 5.6, 5.5, 5.4 | **5.5, 5.5, 5.5** |
| CPU in those runs, µs | | 85, 86, 88 | 54, 55, 53 |
| An object in those runs: p50, ms | no slower | 7, 8, 10 | **11, 12**, 10 |
| Five regions with two copies at 2,000 a second: KB between regions | half | 5.7, 5.7, 5.7 | **4.8, 4.8, 4.8** |
| The same at 10,000 a second | half | 4.5, 4.3, 4.6 | **4.1, 4.0, 4.1** |

A standalone server's lone write (`redis-benchmark -c 1 -n 5000 OBJ.ADD post hello`) took 0.71, 0.70 and 0.70 ms at 123f6232, by medians, and 0.78, 0.77 and 0.82 at d155d02d.
That is **0.91** times as long. The target was to undo [an earlier slowdown](cost-of-the-fixes.md), which needs 0.73.

The bytes to disk are unchanged because [we kept RocksDB's log](one-log.md), without which a recovery would lose more.

These ran on a virtual machine of 8 cores:

| | Target | Measured |
|---|---|---|
| `make measure-updates` at 296be8f: random updates on one leader when a disk read takes 100 µs, with misses on time | 60,000/s | 100,000/s in each of three runs, which is the most that is offered ([the journal](applying-writes.md)) |
| `make measure-inverses`: the CPU for a link with an inverse at 4,096 shards, against 20, in four runs | 1.25 times | **1.39**, 1.11, 1.06, 1.10 ([the journal](outbox.md)) |

## A deep store

`make bench-deep` writes to one leader whose store is [a scale model](deep-stores.md), at 1 to 128, of 285 GB with 24 GiB of memory. It offers 16,000 writes a second in the same mix, with `ONCE` keys and direct reads, and counts whole cycles of compaction.
It then kills the leader, and reads back a tenth of the items. These are three alternating runs on 32 cores. The earlier build, 028a7722, has d8c3579b's store.
The later is dfe2c5e0. The host starved the runs marked †. **It misses every target but that for stalls at the fixed rate.**

| With `TURNOVER=0.4 FLOOD=12` | Target | Earlier | Now |
|---|---|---|---|
| µs for a write | 70 | 159, 198†, 179† | **102, 117†, 103** |
| Of which compaction | | 61, 79†, 68† | 29, 32†, 29 |
| KB to disk for a write | 6 | 11.9, 11.6†, 11.8† | **8.3, 8.4†, 8.5** |
| Of which compaction | | 7.6, 7.4†, 7.6† | 4.2, 4.3†, 4.4 |
| Write stalls | none | 0, 268†, 9† | 0, 0†, 0 |
| The leader's peak MiB, with a setting of 192 | | 178, 199†, 189† | 337, 278†, 312 |
| µs for a cold miss, at 30,000 a second | | 50, 47†, 50† | 46, 49†, 48 |
| Writes a second in a flood of 12 s | 200,000 | 26,200, 16,500†, 25,100† | **43,400, 36,100†, 42,700** |
| Stalls in that flood | none | 584, 370†, 553† | **29, 30†, 39** |
| Its writes that failed | | 0, 0†, 0† | 0, 0†, 0 |

- The flood keeps 24,576 writes in flight, whatever the leader can take. The slowest took 1.5 to 3.3 s. No acknowledged write was lost.
- [The disk's reads now follow the backlog, and followers hold back the excess](flooded-shards.md). On five busy cores, at about 26,000 writes a second, three floods had 32, 36 and 25 writes refused with `OVERLOADED`, and none timed out.
- The flood seems to be bound by the disk's reads.
- The model cannot scale the compactions' readahead, which takes 100 MiB or more. In the flood it peaked at 418 to 479 MiB. It also flushes 128 times as often as the real store, and about 0.4 KB too much for each write.
- A model at 1 to 8 was within 3% of a real store of 8 GB. No larger real store has been measured.

### Lasting floods

These are all of the runs of `SCALE=256 TURNOVER=0 FOLLOWERS=3 FLOOD_THREADS=4 FLOOD=SECONDS make bench-deep` at about e110a5cd, on four cores of a busy machine, without link-time optimization. In ten minutes the store triples.
No second was without a write, and no acknowledged write was lost. **The target of no `UNKNOWN` in ten minutes is missed.**

| Seconds | Beside | Writes a second | In the slowest second | Stalls | `OVERLOADED` | `UNKNOWN` |
|---|---|---|---|---|---|---|
| 30 | A compiler | 24,300 | 13,900 | 3 | 0 | 0 |
| 60 | Eight busy loops | 17,600 | 12,800 | 1 | 67 | 0 |
| 600 | A compiler | 14,600 | 7,300 | 273 | 37,314 in all | Not counted apart |
| 600 | A compiler | 16,900 | 7,300 | 347 | 37,816 | 173 |
| 600 | Nothing on those cores | 21,400 | 8,900 | 9,800 | 11,990 | 44 |

In the last run the store outgrew its `--memory`, so that its write buffers shrank to an eighth.

## Transactions

These are three runs each at 028a7722, on three cores of a machine that was busy with other work. So the waits, which the regions' distances decide, are firmer than the rates.

| `make measure-transactions`, in five regions | Target | Each run |
|---|---|---|
| A block on two shards, isolated against plain: mean, ms | 1.5 times | 548/386, 530/380, 569/407, which is 1.4 times |
| A block on one shard | No slower | 232/234, 228/229, 245/241 |
| A block of one pair of ids | No slower | 380/383, 373/370, 401/397 |
| Fifty clients that add links to one list, against lists of their own | No slower | 509/506, 493/492, 500/502 |
| Fifty transfers between two counters, all at once | All finish | In 12.8, 12.4 and 13.0 s. The unluckiest took 5 tries. |
| The same between two objects, with `IFVERSION` | All finish | In 31.8, 30.2 and 30.7 s. The unluckiest took 50 tries, one for each winner. |
| Fifty pipelined follows that each raise one counter, with `ONCE` and without, at 395fc584 | All are made | All, in 1.3 to 3.8 s |

So two items with distant homes take only about four transactions a second, however many clients want them.

Single writes and plain blocks were to cost at most 2% more CPU than before. **That is not shown.** Valgrind's counts of instructions for a standalone server differ by -2.5% to +2.8% from those of b177e92f.
Its CPU time was 4% higher, by the median of nine noisy pairs of runs. [The journal](checking-transactions.md#the-cost-to-other-writes) has both.

### Atomic reads

These are from 77575d1c, built without link-time optimization, on ten cores of an overloaded machine. **They miss the targets for CPU and for lateness.** [The journal](atomic-reads.md#the-cost) says where the cost lies.

| | Target | Each run |
|---|---|---|
| Instructions for plain hits and misses, against the commit before (`make measure-instructions`, medians of three) | Within 2% | -0.3% to +0.1% for hits, and +1.8% for a miss |
| The same for single writes and plain blocks | Within 2% | **Not shown**: pairs of counts differ by -9% to +14% |
| Instructions for a pipelined `PLAN` of ten hits with `ATOMIC`, against one without | 1.15 times | 1.15. **Without a pipeline, 1.18.** |
| The same for a `READ` | 1.15 times | **1.75 and 1.75. Without a pipeline, 1.47 and 1.46.** |
| The follower's CPU in [TAOBench](#taobench), with atomic reads against plain ones | 1.15 times | **O: 1.28, 1.24.** A: 0.94 |
| Its atomic reads that took one pass | 99% | All 28,429 |
| Atomic and plain reads of ten items beside it, within 100 ms | 99.9% | **Not shown.** O: 100/100%, 89.7/95.8%. A: 93.8/87.5%, and 98.3% in a run whose plain half timed out |
| Atomic and plain reads of a post and its likes, within 100 ms, beside 2,000 isolated likes a second in five regions (`TRIALS=hot-post make measure-transactions`, for 15 to 20 s) | 99.9% | **99.71**/99.99%, **99.69**/99.99%, **99.74**/99.80%. None was refused. |

In the last of those runs, every late atomic read came in the first 1.1 s, while the followers began their ledgers. The TAOBench runs had `ROWS=20000`, with 60,000 requests from four clients and then 80,000 from two.

### TAOBench

`make bench-taobench` draws requests from the two workload files of [TAOBench](../benchmarks/data/README.md#taobenchs-workloads), for three replicas and a follower in one region. Its write transactions are isolated blocks, and every write has a `ONCE` key.
It traces each answer to its write, and checks that the writes have one order. These runs had `READS=plain ROWS=50000 REQUESTS=200000 CLIENTS=4`, so every row was cached.

| Workload | Writes | Requests/s/core, in each run |
|---|---|---|
| O, overall | 0.2% | 59,900, 59,000, 49,300 |
| A, an application | 24% | 7,900, 6,900, 7,300 |

It is our own driver, on a small graph, so the figures cannot be compared with those of TAOBench's paper. Three things differ:

- **A read transaction is one `READ ... ATOMIC`, which is not a snapshot.** The task fails if one has part of a transaction, and runs each workload again with plain reads. Of 53,000 of those, none had, but TAOBench's keys seldom collide.
- An update is not conditional on the stored timestamp being older, since Liana has no such condition.
- A new edge checks the edges between its two ids, and a unique one has `LIMIT 1`. But no condition says that a list is empty, so it does not check for edges of other types to other ids.

## Likes, counters, caps and expiry

`make measure-everyday` at 29eaef6f ran five regions on 8 cores, while other trials used the other cores. Its renders come at 500 a second. [The journal](everyday-writes.md) has the design.

| Trial | Target | Each run |
|---|---|---|
| Double taps with one winner | All | 200, 200, 200 of 200 |
| Blocked followers who stay | None | 0, 0, 0 of 200 |
| A follow with its check, against a plain one | No slower | 362/359, 365/372, 373/382 ms |
| 500,000 increments of one counter, offered over 10 s | Exact, and no backlog | Exact, after 10.3 s each time |
| The slowest read of that counter | 100 ms | 8, 5, 10 ms |
| A fan-out to 1,000 full inboxes, capped against plain (median of five) | Within 20% | 304/286, 280/283, 287/271 ms |
| The first of those five | Within 20% | 317/280, 323/285, **344/283** ms |
| A million adds to one list, capped against plain | Within 20% | 24.5/22.3, 24.9/22.2, 24.8/22.5 s |
| The next 1,000 adds | Within 20% | 118/109, 130/114, 126/114 ms |
| One Python batch to 20,000 inboxes | 2 s | 1.35, 1.11, 1.45 s |
| A million expiries in a minute, of objects without links | 5 s late | At most 1.2, 1.2 and 1.3 s in a sample |
| Renders on time during the increments, and during the expiries | All | 100% each time |

## Purging a person

`make measure-purge` purges a person with a million followers in five regions, while renders go on. All 15 nodes and the load
generator shared 8 cores, and the 68,000 renders a second were half of the highest rate.

In two runs the purge took 207 and 208 s. No render was late, and their p99 rose from 11 to 15 ms and from 7 to 11 ms. [The journal](purges.md#the-cost-to-renders) has every run.
With the leader of its primary killed twice, a purge took 208 s, and `liana check` then found no difference.

## Full backups

`make measure-backup ONLY=full OBJECTS=500000 FULL_LINKS=2500000` backs one region up to a folder, and restores it. That is 260 MB, counting each row as its data and 24 bytes, and 112 MB in the backup.
The builds alternated, and 4a7e8687 had `BACKUP_FLAGS="--rate 10GiB"`. **All processes shared three cores of a machine whose load was 110 to 180**, so the runs show costs, and not how the rate grows with leaders.

| MB | Target | d8c3579b, one leader | 4a7e8687, one leader | 4a7e8687, four leaders |
|---|---|---|---|---|
| A backup, for each second of all processes' CPU | 250 | 10, 10, 11 | **29, 40, 34** | **37, 40, 39** |
| A backup, a second | 3.5 times with four leaders | 15, 15, 17 | 73, 109, 100 | **87, 100, 113** |
| A restore, for each second of CPU | | 18, 18, 17 | 22, 24, 23 | 21, 24, 23 |
| A restore, a second | 3.5 times with four leaders | 25, 23, 21 | 38, 39, 60 | **45, 62, 66** |

Every target is missed, and renders during such a backup have not been measured. The command takes two thirds of a backup's CPU. [The journal](full-backups.md#where-the-time-goes) says what stands in the way.

**For 8 TB, this is arithmetic.** The target is an hour for each.

| | d8c3579b | Now | What limits it |
|---|---|---|---|
| A backup | 6 days | **2.5 hours**, or 1.3 with `--threads 32` | The command handles 55 MB a second on each core. With 32, it receives 14 Gbit/s, and each of 76 leaders gives 23 MB a second. |
| A restore | 4 days | **At least 9 hours** | One machine sorts on 16 cores for 2.6 hours, in up to 16 TB of disk. It then sends 32 MiB in each round trip, which is 6.6 hours at 100 ms. |

## Continuous backup

`make measure-backup ONLY=data` at 123f6232 uses a standalone server, a folder, and a million links with inverses. The third run was stopped early for lack of time.

| What | Target | Runs |
|---|---|---|
| Changes saved from a backlog, for each second of the backup's CPU | 200,000 | 1.54, 1.64 and 1.72 million, in 64 MiB |
| The same, for each second | | 0.94, 1.04 and 1.05 million |
| Bytes uploaded after 1% of the links get new times, as a share of a full backup | about 1% | 0.57%, 0.57% |
| `liana import --bulk` of the same links, in links a second | | 706,000, 738,000 |
| A restore from a full backup and a few changes | that rate | **306,000, 316,000** |
| A restore from changes alone | that rate | **296,000, 305,000, 332,000** |
| From a purge of 74,000 links to the end of its undo | | 6.8, 6.9 s |

`ONLY=renders` at 29eaef6f offered five regions 472,000 renders/s, which was 70% of the highest rate. The target is 99.9% on time in the worst region.

| Alternating runs of 20 s | On time |
|---|---|
| During full backups that follow each other without a pause | 99.999%, 100%, **98.3%** |
| With no backup | 100%, **98.8%**, 100% |

One run of each kind missed, and the series had 39 s of steal. So these runs neither meet the target nor show that a backup is the cause.

## Following PostgreSQL

`make measure-follow` copies 500,000 rows with [`liana follow`](../docs/use/migration.md), and then has pgbench write 10,000 rows a second for a minute. Those are 12,000 objects and links,
of which 5,000 also have an inverse. The target is to keep up. **These runs shared 32 busy cores with other work** (a load average of 35 to 80), so they are lower bounds.

| Cluster | Result |
|---|---|
| One region, with 200,000 rows and 30 s of writes | It kept up, with a lag of at most 1.8 s. |
| Five regions, with `LENGTH=30 USERS=100000 DEV_FLAGS="--followers 1 --threads 1"`, at a load average of 110 | It kept up, with a lag of at most 3.4 s, and worked off a backlog at 15,000 rows a second. |

Each is one run. [Five earlier ones](earlier-figures.md#following-postgresql) in five regions copied 28,000 to 61,000 rows a second, and **one did not keep up**.
Their [batches could not grow](following-postgresql.md#why-five-regions-did-not-always-keep-up) with a backlog, as they now do. The command uses about half a core, and up to 260 MiB.

## Rebuilding a leader

In `USERS=300000 CACHE_SHARE=10 SNAPSHOT_RATE=1GiB make measure-rebuild`, one leader of three loses its disk, and is sent 2.7 GiB beside 5,000 renders a second.
Three runs on a virtual machine of 8 cores, with the store in the page cache, rebuilt it at 311, 318 and 345 MB/s, against a target of 200. All renders were on time, and p99 of writes was 55 to 58 ms.
In the same runs, a leader that had missed the whole load caught up from the log in 50 to 73 s. [The journal](ingesting-snapshots.md) has the design.

`USERS=12000 AWAY=600 SNAPSHOT_RATE=4MiB CUT=6 LENGTH=45 make measure-rebuild` ran once, on a shared machine. A leader that had missed the load and ten minutes of renders, with 60,000 writes,
caught up in 10 s with no snapshot. Its rebuild was then cut off for 15 s, and all twelve transfers resumed or waited, so none was begun twice.
It took 23 s apart from those 15 s, for 109 MiB from two leaders that may each send 4 MiB a second.

## A fleet's routine

`make measure-fleet` runs 140 processes in five regions at 70% of their highest rate, under `liana verify` and with `repair-after 5s`. It upgrades every node, halves the followers,
kills four leaders for good while nine others restart, adds five leaders, and doubles the followers. Each region must have 99.9% of its renders on time, and every shard must end with all of its copies.

**It has run twice, and failed both times.** The later run was of ed53cd5e, at 158,700 renders/s, with `LENGTH=600` and the data on tmpfs. The regions had **99.75% to 99.79%** on time, and the worst had 97.6% while leaders were added.
No answer was wrong, each dead leader was rebuilt within 22 s, and all 241 shards ended with their ten copies.

`liana verify` found 26 checks kept, but **the feed's p99 was 1.7 s**, against one. Its consumers fell behind twice while the leaders were upgraded.
The steps took 673 s, so `liana verify` missed most of the last two, and the run was stopped before `liana check` had ended. [The journal](fleet-trial.md#the-whole-trial) has each step of both runs.

## The number of shards

`make measure-shards` runs five regions on a virtual machine of 8 cores, each with one leader that holds every shard. The table has one run of each size. [Idle shards share their heartbeats](idle-shards.md).

| Shards | An idle leader, % of a core | MiB | Sends, kB/s | Writes to disk, kB/s | At 200 writes and 2,000 misses a second, % | The slowest write after a leader is killed, s |
|---|---|---|---|---|---|---|
| 20 | 1.6 | 7 | 8 | 4 | 16 | 2.1 |
| 256 | 2.8 | 13 | 86 | 5 | 15 | 2.0 |
| 1,024 | 6.7 | 30 | 33 | 9 | 24 | 2.0 |
| 4,096 | **20** | 93 | 126 | 23 | 39 | 2.1 |

Above 256 shards, an idle follower has no streams open, which is why 1,024 shards send less. Of the writes sent within 0.1 s of the kill, 6% to 15% got an error.

`RATE=25000 make measure-shards-renders`: the feed benchmark at one rate on that machine, three alternating runs of each.

| Shards | Servers' CPU for a render, µs | Against 20, by medians | On time | Loading, links/s |
|---|---|---|---|---|
| 20 | 143, 162, 150 | | 100% | 30,000 to 41,000 |
| 255, the default of `liana init` | 157, 160, 160 | 1.07 | 100% | 28,000 to 29,000 |
| 1,024 | 176, 180, 182 | 1.20 | 100% | 16,000 to 18,000 |
| 4,096 | 204, 215, 222 | 1.43 | 100%, **98.3%**, **99.7%** | 5,400 to 5,900 |

## Not measured since version 1

Two groups of measurements have not been repeated on the present code. Their figures are in the journal, with the commits that gave them.

| Measurement | What version 1 and its predecessors gave |
|---|---|
| [Against Redis and PostgreSQL, in memory](earlier-figures.md#against-redis-and-postgresql) | 3.8 times the renders for each core of a look-aside cache. |
| [A celebrity's post, 400 followers, and 1,000 nodes on one machine](earlier-figures.md#fan-out-and-celebrity-posts) | 3 million reads a second of one post were on time, beside 10,000 likes a second. |
