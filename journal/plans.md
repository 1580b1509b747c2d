# A page in one request

A render is ten reads in three rounds. For [a fleet of independent clients](fleet-benchmark.md) that took 18 packets, and cost the servers 248 µs, against 17 for clients that batch. `PLAN` puts the three rounds in one request.
[One interpreter](../core/plan/src/lib.rs) runs in the follower and in the proxy.

## One version of an item in a round

A `READ` answers its items in order. If a list's count hits and its range then misses, it takes its reply back, and defers every item that it names twice. The interpreter first had the same means, `restart_round`.
But a round may have 20,000 reads, which no thread should make in one piece, and the cache changes between the pieces. A round that starts again might never end.

So a round's reads are sorted by item, and those of one item share one lookup. They all hit or all miss, and a plan can stop between any two items. The sort is skipped unless two steps of the round have the same link type.

## A pending plan

A plan that misses has one pending reply, and its jobs' ids name it. We considered a pending reply for each miss, as in a `READ`. But the shape of a plan's reply is not known until its last round.

A plan's cost is not known when it is taken either. Charging each plan the most that it could read would have let two wide plans, stuck on one shard, stop a connection that has tickets.
Instead, a connection with too many jobs or unsent bytes continues only its oldest plan.

That does not bound many connections together. A hundred that each sent plans of 19,000 reads took over 128 MiB, and the follower closed 65 of them. It now sheds its largest plans first, and closed none.

A later round's jobs have the plan's deadline, but their own time of arrival. Otherwise a third round would be hedged at once, and its wait would look like an overload.
If one read waits until the deadline, the other steps' later rounds get 150 ms more, so that an item still fails alone.

## What the simulator found

The simulator takes a plan's reply apart into one `READ` for each round. A `QUIET` step or a `MERGE` is sent with a twin that shows its reads.

- **A late hedge answered the wrong round**, in 7 of the first 400 seeds, after all tests of real processes had passed. A job's id held the read's index in its round, and a partition finds a hedged read by its key and its id.
  So when two rounds read one list, the first round's answer could be given to the second. The id now counts through the whole plan.
- While reading for that, we saw that a leader closed the connection of a follower that asked one list for over 1,000 ids, which two steps of a round can do. The limit is now 32,000, from format 13 on.

## What a plan costs

The figures are the servers' µs for a render in `PLANS=1 make bench-fleet`. [The benchmarks](../docs/benchmarks.md#a-fleet-of-independent-clients) have the present ones.
*Quiet* runs had 8 followers on 32 cores of an AMD EPYC, with [beats](../server/node/src/follower/beats/mod.rs). *Busy* runs had one region of 2 followers on four shared cores, and no link-time optimization. All runs alternated.

| Change | Runs | Without | With | Verdict |
|---|---|---|---|---|
| A later round's misses wait for the next beat, 7ce41ecc | Busy, with 73% hits | 189, 200, 195, 185 | 168, 169, 155, 153 | Kept. The median went from 3.1 to 4.5 ms in the calmest pair, and p99 from 12 to 15. |
| Parsing in place, and no copy for a ticket's reply, 4f5d7e02 | Quiet | 110, 105, 103 | 116, in one run under `perf` | No gain that we could see. Kept, since it has one allocation less. |
| Caching a miss only on its second sight, 4c7e0cf0 | Quiet | 110, 105, 103 | 115, 116, 109 | **Reverted.** Hits fell from 82% to 76%. |
| The proxy reuses its plans, and copies each answer once less, 32af6811 | Quiet; the proxy's µs | 82, 91, 85 | 92, 93, 87 | **Reverted.** The load generator varied in step, and the first two runs had `perf` on one proxy of six. |
| The proxy wakes at most every 2 ms, as 49138a84 did every 0.5 | Busy; the proxy's µs | 117, 107, 110 | 102, 97, 102 | Not kept. The median rose by 4 to 7 ms, and writes would wait too. |

We had first sent a later round's misses in the same iteration, and thought that a virtue. But each beat then woke the leader and the follower up to three times.

With warm processor caches, a pipelined plan of ten hits costs a follower 6.2 to 6.8 µs, where a `READ` of the same items costs 4.0 to 4.7. A `MERGE` of 1,000 cached lists costs 0.19 µs for each, and so does a plan of 19,000 counts.
Those are busy runs too. A plan that hits builds its answers in reused memory, and copies them once into the reply, since its steps need not be in the order of its rounds. Copies of every kind are under 4% of a follower's time. Only a `MERGE` and a `LINK` with several ids allocate.

**The targets were 74 µs for the servers without a proxy, and 64 for the proxy, and both were missed in these runs.**

- Without a proxy, and before 7ce41ecc, the followers cost 77 and the leader 28. The kernel had 57% of the followers' time, or 44 µs, against a floor of 11 to 14 for one TCP exchange on a saturated core. Parsing and running the plan were about an eighth, lookups included, and no function had over 3%.
  Behind proxies, with under half the misses, the leader cost 14. What remains is therefore misses and waking, and not the interpreter.
- In the proxy the kernel had half, or 44 µs. So its own code would have to shrink from 44 to 20, and it is flat: each command to a follower touches cold memory when it leaves and when it is answered.

## Second sight, or a hop between followers

A follower that runs plans caches ids that it does not own, so the region's caches overlap. We replayed the benchmark's reads through [the real cache](../core/cache/src/lib.rs): 48,000 users, 80 renders for each, no writes, and the second half counted. Each plan went to the owner of its first id. We did not keep that program.

| Misses for a render | 4 followers | 8 | 28 |
|---|---|---|---|
| Each id at its owner, as behind a proxy | 0.56 | 0.56 | 0.56 |
| **Every miss is cached** | 0.93 | 1.21 | 1.73 |
| A first miss is not cached | 1.12 | 1.50 | 2.04 |
| A first miss is cached briefly | 1.03 | 1.39 | 1.90 |
| Those two, for entries of 200 bytes or more | 0.97, 0.94 | 1.30, 1.25 | 1.82, 1.74 |
| A hop to the owner, with a tenth of each cache for hot copies | 0.78 | 0.81 | 0.72 |
| The hop's reads at other followers | 1.71 | 2.36 | 2.92 |

We expected second sight to keep one-time items out. But [eviction by size](eviction.md) already keeps what is cheap, so it mostly makes each item that returns miss twice.
We also expected it to save subscriptions. But a follower takes a whole slot after eight of its items, and so gets most changes in any case.

The hop was not built, and its gain is an estimate. A miss costs about 11 µs, by the quiet runs of second sight. We took the proxy for the hop's entry, with a pipeline that filled its packets as a large follower would. A read then cost both sides 2.4 to 2.9 µs, where a local one cost 0.6.

| At 2 µs more for a read at another follower | 4 followers | 8 | 28 |
|---|---|---|---|
| The misses that the hop saves, in µs | 1.7 | 4.4 | 11.1 |
| What its reads cost | 3.4 | 4.7 | 5.8 |

So it loses at 4, breaks even at 8, and may save 5 µs at 28, or less if large followers' misses are cheaper. It would need hedging, floors and shedding between followers. The proxy has all those, saves more, and spends the application hosts' CPU for it.
