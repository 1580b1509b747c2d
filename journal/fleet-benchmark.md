# A benchmark in a real fleet's shape

`make bench` has a few clients, which put hundreds of renders in a packet. A real fleet has thousands of processes with one render in flight each. A trial in that shape cost the servers
six times as much for a render, with 17 packets instead of 0.3. So the main figure described clients that a large site does not have. `make bench-fleet` measures the other shape, and [the benchmarks](../docs/benchmarks.md#a-fleet-of-independent-clients) have its method and figures.

## Making a proxy of 8 followers send what it would send to 28

A proxy's cost to the servers is set by the reads in each packet, which are its rate, times its wait, over the number of followers. It chooses the wait from the number of followers, and whether to wait at all from its own load.
One machine cannot keep 28 followers busy through proxies.

| Option | Why not |
|---|---|
| Give each proxy 8/28 of a host's rate. | Each link then has the right rate, but the proxy waits as for 8 followers, and thinks itself idle. That hides what gathering gains. Setting the wait with a flag would flatter it, and an earlier build has no such flag. |
| Leave the proxy with 8 links. | It sends a third of the packets for the same wait, or the same packets for a third of the latency. |
| A stand-in that answers `TOPOLOGY` with 28 names for 8 addresses | A proxy asks a real follower again after five seconds. |
| List 20 followers that never run, at the addresses of the 8 | The cluster file refuses an address twice, and a follower that is down loses its slots. |
| A relay in front of the followers | It merges packets, and needs as many cores as the followers. |
| **Run 28, and fold the proxy's `connect` calls onto 8** | Chosen. The directory, the slots, the spreading of hot ids and the wait are all the real ones, for any build. |

The fold is uneven, since 28 is no multiple of 8, and the leader also sends watermarks to the 20 idle followers. Both are the same for every build. With 28 followers nothing is folded, so that run's packets check the other two: d8c3579b's proxy sent 12.1, 11.4 and 11.2 for a render at 4, 8 and 28 followers, by medians.
A folded follower gets several links' packets at one tick, and may wake once for them. The servers' cost was 4% lower at 8 than at 28.

## Five regions, or one with five times the writes

The trial had one region, with a write for 100 reads. That gives the followers the right changes, but its leader replicates nothing, and a write blocks its client for 5 ms instead of 250.
So the benchmark runs all five regions, sends each its writes, and counts one. Homes are spread evenly, so that region does a fifth of the cluster's work for writes.

## The first alternating table

This is 8005e445, which has a fresh profile and none of the later work on the leader, against d8c3579b. Runs had `WARM_UP=3 LENGTH=7`, on 32 idle cores. An earlier attempt took 41 minutes, most of it in loading, so `LOADED` now keeps each loaded cluster.

| µs for a render | d8c3579b | 8005e445 | With plans |
|---|---|---|---|
| Through proxies: the servers | 145, 132, 140 | 56, 48, 48 | 54, 47, 49 |
| The proxies | 161, 160, 162 | 115, 97, 101 | 92, 80, 83 |
| Directly: the servers | 282, 252, 259 | 202, 179, 184 | 110, 102, 103 |
| `make bench`, in renders/s/core | 52,298, 59,806, 56,654 | 56,247, 59,318, 59,819 | |

A lone blocking client had seemed a tenth slower than at d8c3579b. With the fresh profile, its hits came 1.01, 0.97 and 1.10 times as fast, so there was nothing left to trace. We did not time the stale profile beside it.

[The final series](../docs/benchmarks.md#a-fleet-of-independent-clients) was meant to replace this one, but its host starved three runs of six. Its one calm pair agrees with these medians.
The proxy's prefetching does not show in it, at 85 and 83 µs against 92, 80 and 83.

## What stands in the way

The shares are from `perf`, with two followers at 5,000 renders a second, on a busy machine and without link-time optimization. The µs are the medians above. Sending includes loopback's delivery, and waking the receiver.

| For a render | µs | Floor | Own code | Sending | Receiving | Rest of the kernel |
|---|---|---|---|---|---|---|
| Followers, directly, with 17 packets | 162 | 90 to 115¹ | 39% | 46% | 6% | 9% |
| Followers, behind proxies, with plans | 35 | 15 to 20² | 57% | 23% | 7% | 13% |
| The leader, behind proxies | 14 | 5 to 8² | 64% | 9% | 1% | 25%, of which 8 is syncing |
| The proxy, with plans | 83 | 21 to 27³ | 61% | 25% | 4% | 10% |

¹ Eight exchanges, at the 11 to 14 µs of a bare one on a saturated core. ² From [the floors of its parts](beats.md#what-remains). ³ One exchange with the client, and 0.9 with followers.

- **An unchanged program without a proxy** is within twice its floor, which is the kernel's. Only fewer requests help.
- **Plans without a proxy** hit 78% of the time instead of 92%, because each follower caches what its plans happen to read. The leader then costs twice as much. [A hop between followers](plans.md#second-sight-or-a-hop-between-followers) would only break even at this size.
- **Behind proxies the followers are 15% busy**, since both builds get the rate that half fills d8c3579b's. Each wake-up therefore begins with cold caches, and no function of ours has over 3%.
- **The proxy** is three times its floor. Its largest items are copying, at 7%, and first touches of memory that went cold while a read waited. [Prefetching won back a little, and waking less often cost too much latency](proxy-gathering.md#a-second-attempt-at-the-proxys-own-cost).
- **`make bench`** has hardly any packets or wake-ups to save, so the work for fleets does not reach it. We did not profile it again.

## Wrong guesses

- **We expected to keep eight followers half busy through proxies.** They cost 22 to 26 µs a render there, which calls for 150,000 renders a second. The proxies and clients cost 115 to 140 µs, and would have needed 20 cores beside the other regions.
- **We expected one thread of d8c3579b's proxy to carry 10,000 renders a second.** It was 64% to 77% busy, and with 400 clients it never worked off the backlog of a cold start: renders took 4 s.
  On another machine of the same kind it was 92% busy at 7,500 a second, and late whenever the host took a tenth of the cores. The caches are now warmed first, and a proxy gets 6,000 a second.
- **We set the rates from a run in which the proxies had that backlog.** Their packets were fuller, and the followers cost 26 µs. Without it they cost 58, and their cores were 87% busy. Lowering the rate did not help, since d8c3579b's proxy then gathers less: they are half busy only behind [the present proxy](proxy-gathering.md).
  Each follower now has a core to itself, at the same rate.
- **We first kept 28 followers in every region.** The 104 that nothing used took over a core between them, and are now stopped.
