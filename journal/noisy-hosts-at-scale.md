# On real machines, with noisy hosts

These are the figures of the two runs in [Where the time goes](where-the-time-goes.md). Their stores fitted in the page cache, and they otherwise had [the usual conditions](../docs/scale.md#conditions). Missed targets are in bold.
[A later run](large-leaders.md#the-highest-rate-did-not-fall) found no fall of the highest rate.

## One region on noisy hosts

The region had 16 leaders and 24 followers of two cores, 512 shards, and 2.2 GiB. Eight application hosts of four cores offered 24,000 renders a second, and the builds took turns in trials of 60 s.
A trial with over a third of its seconds void was repeated once, and the repeats are in brackets. The target is 99.9% without the void seconds.

| % on time, in each trial | Seconds | d8c3579b | bf1f9e9c |
|---|---|---|---|
| The hosts' own noise | Without the void | 100, 99.994, 100 (100, 99.999, 100) | 100, 100, 100 (100, 99.999, 100) |
| | All | 99.7, 93.6, 81.7 (97.7, 99.96, 100) | 92.9, 87.2, 98.8 (99.99, 99.7, 99.95) |
| | The void ones' share | 34, 49, 70 (35, 18, 14) | 65, 38, 40 (14, 30, 6) |
| Twelve servers starved | Without the void | **96.7, 99.3, 95.9** (none, **99.3, 99.1**) | **94.3, 99.8, 97.6** (none, **98.5**, none) |
| | Their last 20 s | 97.6, 99.7, 99.3 (none, 99.7, 99.1) | 99.1, 99.996, 99.99 (none, 99.3, none) |
| | All | 91.6, 79.8, 79.3 (none, 99.3, 94.7) | 94.0, 82.5, 92.5 (none, 98.3, none) |
| | The void ones' share | 25, 47, 46 (none, 8, 32) | 27, 45, 26 (none, 38, none) |

| With the hosts' own noise, in six trials | d8c3579b | bf1f9e9c |
|---|---|---|
| The median render | 18 to 32 ms | 28 to 33 ms |
| Followers' CPU for a render | 173 to 199 µs | 124 to 140 µs |
| Leaders' CPU | 128 to 140 µs | 131 to 144 µs |
| Proxies' CPU | 159 to 166 µs | 146 to 156 µs |
| The highest rate with 99.9% without the void seconds, in one search of 8 s a step | 64,000 | **36,000** |

- A starved server is stopped for 93% of the time, as in [`make bench-noisy`](../docs/benchmarks.md#on-noisy-hosts). That left the leaders a third of the CPU that they needed. The victims were drawn anew for each pair, and included both copies of some shards.
- [Relief](../docs/operate/repair.md#when-a-machine-is-slow) began within 7 s, and took up to 45. Until then, **followers shed 0.3% and 0.7% of two trials' renders**, and about 1% of their writes. d8c3579b shed none.
- The application hosts set the highest rate, and the servers' own processes used under a fifth of their cores. Most of that cost is the same at any rate. bf1f9e9c's compiler profile was out of date.

## Five regions on 2,008 cores

Each region had 14 leaders, 14 followers and 21 application hosts, all of eight cores. The round trips were those of `liana dev` (65 to 325 ms), and the graph had 9 GiB in 560 shards. The build was 834ecf04, with the proxy of b457d7a1.
Each row is one trial of 8 to 30 s. **Steal time averaged about 20%, and 70% to 90% of the seconds were void.**

| Clients on each host | Traffic | Renders/s offered | On time, % | In the worst region, without void seconds | Median, ms | Failed, % | The servers' µs for a render |
|---|---|---|---|---|---|---|---|
| One proxy | The feed benchmark | 367,000, twice | **90.1, 88.6** | **98.7, 99.2** | 34, 37 | 0, 0.3 | 342, 336 |
| | | 735,000 | **72** | **92.6** | 43 | 0.8 | 221 |
| | With plans | 735,000 | **84** | **93.0** | 30 | 0.3 | 205 |
| | `weak-skew` | 368,000 | **89** | **97.9** | 41 | 0 | 371 |
| | `deep-paging` | 368,000 | **93** | **99.7** | 30 | 0 | 325 |
| | A write for each render¹ | 367,000 | **0** | **0** | | 64 | |
| Three proxies² | The feed benchmark | 630,000, 945,000, 1,575,000 | **7, 6, 12** | **1, 1, 0** | 498 and over | 14, 5, 20 | |
| One client that batches | | 1,574,000 | **64** | **53** | 71 | 7 | 151 |
| | | 3,150,000 | **35** | **36** | 173 | 36 | 137 |
| Three such clients² | | 1,575,000, 3,676,000 | **16, 3** | **8, 1** | | 52, 56 | |

¹ The cluster saved 128,000 writes a second. A write takes 0.3 s, so writes occupied all 512 clients of each proxy, and renders waited for them. No follower shed anything.

² These filled the followers' tunnels, with about 60,000 packets a second each. The proxies' trials also began with cold caches, soon after the load had left five leaders behind.

Loading took 116 s. Those five leaders, of which four had lost 38% to 56% of their time, were then 33 to 67 s behind.

### Faults

These ran under 367,000 renders a second. `liana verify` watched 20 followers from outside the regions, and probed a shard of every leader that had primaries. **All 27 of the checks that it tested held**, over 3.6 million reads and 141,000 acknowledged writes.
The three checks of the change feed were off.

| Fault | The longest pause of writes; the target is 5 s | Recovery | On time in the worst region | Without void seconds |
|---|---|---|---|---|
| None yet | | | **83%** | **99.5%** |
| A home region is cut off for 20 s | 3.7 s | Followers converged 0.2 s after the heal | **83%** | **98.9%** |
| 5 leaders and 9 followers lose power for 20 s | 2.7 s | They converged 0.1 s after the restart | **89%** | **99.2%** |
| A leader's machine is destroyed | 2.3 s | Its 80 replicas were rebuilt within 84 s | **87%** | **98.8%** |

- [`repair-after`](../docs/operate/repair.md) was one minute instead of five, and the load had ended before the copying began.
- The leaders that lost power were all in one region, so every shard kept its majority.
- Injecting a fault took up to 4 s, and times count from the middle of that. The pauses of writes do not depend on it.
