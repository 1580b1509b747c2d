# When the proxy gathers

At d8c3579b a thread of the proxy gathered while 64 of its connections waited for a read. But the waiting is what keeps them waiting: without it, 6,000 renders a second have about five in flight.
So a thread gathered only after it had fallen behind, and stopped once it had caught up. In [the fleet's benchmark](fleet-benchmark.md) it sent 11 packets for a render, and was 96% busy.

## The rule

| Option | Verdict |
|---|---|
| A lower number of waiting connections | Not built. It still depends on its own effect, and sixteen callers in a loop would each get one read for a tick. |
| A rate of reads | Not enough alone, since callers in a loop reach any rate. |
| **A rate from many connections, kept only while gathering does not lower it** | Chosen, in 2fa6fe42. Users' requests come at the same rate whatever the delay, and a batch job's do not. |

The tick has a fixed phase, so a timer's lateness does not add up. It is at most 4 ms, since three rounds that each have a miss must stay under 30 ms. One run with 3 ms had 8% of steal, and showed nothing.

## What each change gained

The figures are µs for a render. The first row has [the published runs](../docs/benchmarks.md#a-fleet-of-independent-clients). The others are alternating runs of 5 s, with one proxy at 4,500 renders a second and two followers,
on a busy machine with up to 16% of steal and a build without link-time optimization.

| Change | Of | Without | With |
|---|---|---|---|
| The rule and the tick | The servers | 130, 128, 129 | 77, 75, 75 |
| | The proxy | 160, 160, 160 | 114, 122, 116 |
| A Unix socket, c3c49ea1 | The proxy | 115, 118, 139 | 105, 109, 112 |
| | The clients | 81, 77, 86 | 67, 62, 67 |
| Wake-ups kept 0.5 ms apart, 49138a84: **reverted** | The proxy | 117, 119, 110 | 116, 120, 116 |
| A Unix socket watched for room only while it is full, af871d62: **reverted** | The proxy | 105, 109, 112 | 108, 115, 109 |

Callers in a loop got the same rate from both rules, within a wide noise: 1.1 to 1.6 thousand reads a second for one, 15 to 19 for 64, and 31 to 41 for 256. That region had two followers, and so a tick of 1 ms. A longer tick was not tried with them.

## What remains

The followers have since gained [beats](beats.md), and the tick has grown.

**The target was 0.5 of the servers' cost, and this gives 0.58.** The leader's 19 µs hardly depend on the proxy. The followers' 57 come with 3.4 packets, which is three for each link and tick. The floor is two, a request and a reply, and we take the third to be
the pushes that answer misses. With a backlog, and one packet for a render, followers cost 22 to 26 µs on another machine. A longer tick would get there only at the price of latency, so the rest must come from the follower, which at this rate holds neither its misses nor its wake-ups.

The proxy's floor is one `recv` and one `send` for each of a render's three requests, and those for its links. They took 56% of d8c3579b's time, so it costs about 1.8 times that floor. Its own code is flat, with no function over 5%.

## A real network

[On real machines](where-the-time-goes.md), a round trip of 2 ms and 3 ms of slack made every reply miss a tick of 5 ms. Since b457d7a1, each follower's slack is less by the least time that a probe of it has taken.
A lease's round trip was already measured, but a link for reads has only one, and that includes its dial. The change leaves loopback as it was. **It has not been timed against the old rule on a real network.**

## A second attempt at the proxy's own cost

17cf9f12 has three changes, each behind a switch. These are the proxy's µs for a render with plans. The *quiet* runs alternated on 32 cores, and give the load generator's µs in brackets, which show the machine's drift.
In the *paired* runs, a proxy of each kind shared one load on a busy machine.

| Change | Quiet | p99, ms | Paired | Verdict |
|---|---|---|---|---|
| None | 86 (69), 84 (68), 85 (69) | 24, 23, 23 | 97, 94, 95 | |
| Prefetching the state of all reads that a packet answers | | | 91, 90, 91 | **Kept**, in f4cbd993 |
| Buffers that begin larger, and are freed when empty | | | 93, 94, 95 | Removed |
| Both | 83 (70), 78 (64), 77 (65) | 25, 23, 24 | 89, 93, 92 | |
| Naps: looking at the sockets only twice in a tick | 83 (68), 76 (66), 75 (65) | 36, 31, 32 | | Removed |
| All three | 70 (64), 69 (64), 79 (69) | 32, 30, 35 | | |
| A tick of 7 ms | 89 (73), in the one run without steal | 27 | | Not changed |

The target was 64 µs, with p99 under 30 ms. Naps come nearest, but miss both, and would make writes wait too. Their runs had up to 5% of steal. The longer tick cut the packets from 1.76 to 1.53, and the servers' cost by no more than the noise.
For clients that send their own rounds, the paired runs showed no gain from prefetching: 113, 104 and 105 without it, and 112, 111 and 109 with it.

## Wrong guesses

- **We expected a Unix socket to halve the proxy's cost.** Sending fell from 46% of its time to 23%, but receiving rose from 10% to 19%. A Unix socket wakes a peer that watches for room whenever it is read.
  The load generator's share fell once it stopped watching. The same change in the proxy gained nothing.
- **We expected fewer wake-ups to help, as they do a follower.** A thread that is over half busy seldom sleeps anyway, and the naps raised p99 in two pairs of runs out of three.
