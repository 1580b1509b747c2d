# Sharing a follower's wake-ups among a fleet

## The problem

[In a fleet's shape](fleet-benchmark.md) a render cost the followers 57 µs behind a gathering proxy, and 217 µs directly, where batches cost 11. The profile was flat, and 57% to 62% of it was the kernel's.
The counts showed why. A follower with direct clients went to sleep 5,000 times a second, and its leader 3,100 times, each time for a request or two, and each wake-up began with cold caches.
Behind a proxy, each link had a third packet on every tick, for the pushes that answered its tickets.

The two delays that we had, [holding misses and pacing iterations](batching-by-load.md), begin at 100 and 300 hits a millisecond, and these followers serve 25 to 45.
They could not simply begin earlier, because they delay every client of the follower. [An earlier attempt](low-rates.md#why-we-removed-it) was removed for slowing callers in a loop.

## The options

| Option | Verdict |
|---|---|
| Lower the thresholds, or try a delay and see whether the rate falls | Not built again. One busy fleet would slow every batch job on its followers. |
| A setting for the operator | Not built. A follower has both kinds of client at once. |
| **Decide for each connection, and keep those that can wait in a second poll** | Chosen, in 91cebfa6. The others still wake the thread, so there is nothing to trade. |
| Have proxies send just before the followers' beat, so that the period could be a whole tick | Not built. It would halve the beats, but without agreeing clocks each round would take two ticks, and with them 4,000 proxies would send at once. |

A proxy knows that its next packet leaves only at its next tick, so it declares its *slack*. For other clients we first thought of the time between requests, but a writer in a loop has long ones too.
The pause between a reply and the next request does not count such waits. It does count the waits at other followers, so it is divided by their number. A caller in a loop then has less slack than any period, even while beats delay it.

## What each change gained

These are the servers' µs for a render at 8 followers, on 32 cores, in runs of 5 or 6 s on one cluster, with each change switched off at run time. **Equal runs differed by up to a tenth**, and runs with over 3% of steal are left out.

| Change | Shape | Without | With |
|---|---|---|---|
| Beats, with all that follows from them | Our clients | 247, 244 | 185, 187, 177 |
| Holding a reply until its misses are in | Proxy | 3.25 packets; followers 47 | 2.52; 43, 43 |
| Beats at the same moments on all followers | Our clients | 219; leader 31 | 187, 177; leader 23, 21 |
| | Proxy | The leader wakes 1,930 times a second, and costs 16.1 | 1,000 times, and 15.7 |
| A tick reviews a twentieth of the clients, 3459e405 | Our clients | 198 | 187, 177 |
| Prefetching each ready client, 3459e405: **reverted** | Our clients | 197, 175 | 187, 177 |
| Huge pages for a cache of 14 MiB, cb2603e6¹ | Proxy | 1.04 | 1 |
| [Half of the leader's memory at the followers](#where-the-memory-goes) | Proxy, with and without plans | 52, 53 | 46, 45 |

¹ The ratio of two followers that shared a core on an overloaded machine, with each in turn on small pages. By that method the review gained 2%, and the prefetch nothing. All three are within its noise.

The beats' alignment is flattered by one machine: its followers have one clock, and a client's thread that gets all of its replies together is woken less often, at the follower's expense.

The proxy's tick trades packets for latency, and the slack trades wake-ups for it. A round that is answered too late misses a tick, and p99 has about two of those.

| Tick and slack, ms | Servers | Packets | p99, ms | With plans: servers | p99 |
|---|---|---|---|---|---|
| 4 and 3 | 58 | 2.5 | 26 | 62 | 22 |
| 5 and 2.5 | 60 | 2.1 | 28 | | |
| 5 and 3.5 | 49 | 2.0 | 32 | | |
| 6 and 2 | 60 | 1.8 | 28 | | |
| 6 and 3 | 53 | 1.7 | 30 | 52 | 26 |
| 6 and 4 | | | | 50 | 30 |
| 7 and 3 | | 1.5 | | 56 | 27 |

We chose 3 ms of slack, and a tick of 5 ms, or 6 when most reads are plans. With the memory moved, those had a p99 of 26 and 23 ms. This is CPU bought with latency: the median render took 12 ms before.

## Where the memory goes

A leader's cache answers 2% to 6% of misses, and a miss costs both tiers about 15 µs. `LEAN_LEADERS=1` gives the followers half as much again, which raises their hits from 92.3% to 95%.
It cuts the leader's setting to an eighth, because the buffers' minimums mean that less would not free that much. A celebrity's post, read at eight cold followers and liked 1,000 times a second, cost the store 18 reads with either split.

The defaults could not simply follow. A leader and a follower on one machine, each with the default, would take more than all of it, and a leader by itself gains nothing by leaving memory idle.
So a follower takes more only within a limit of its own, and the split changes only inside one process and in the chart (476d17a5).

## What remains

These are estimates for a render through the proxy with plans, from the profile's shares and the counts.

| Part | µs | Floor |
|---|---|---|
| 0.9 exchanges with proxies | 11 | 5 to 10, by the cost of a bare exchange |
| Ten hits | 9 | 6, as in large batches |
| 0.8 misses, at both tiers | 14 | 7 |
| 0.2 wake-ups and their packets between the tiers | 8 | 0, at a real follower's load |
| A tenth of a write, with its syncs and changes | 9 | 2 to 4 |

A direct request costs a follower about 20 µs, of which the kernel takes over 12, so only fewer requests can help much. The path of a write has no function over 4% of a leader's time.

## Wrong guesses

- **We expected a direct client's longer period to pay.** From 1 to 1.5 ms it gained nothing that we could see, since twenty requests already share a wake-up.
- **We took every long pause for slack.** One program that loops on 512 connections seems to pause, because it queues its own replies. Beats of up to 3 ms cost it 0%, 1%, 10% and 22% of its rate.
  A period is now no longer than it takes to collect 24 requests. Six pairs of runs then gave 0.78 to 1.47 times the rate without beats, with a median of 1.03.
- **We expected fewer wake-ups to help the leader behind proxies.** Halving them saved 2% of a core.
