# Using a region's second copy when a leader is slow

## The problem

Each miss had only one path, to the follower's source. We stopped one leader at a time for 200 ms in every 2 s, and 98.4% of a region's renders were on time, whether it had one copy of each shard or two.
The second copy did not help because a follower left its source only after 1.5 s of silence. An earlier trial, in which the load generator hedged misses with no budget, had made a loaded cluster ten times worse.

The second copy also cost 30% of the renders for each core. That was partly because followers chose between the two copies by a hash, and so ignored their pairing with leaders.

## The options

We built none of the rejected options. The reasons against them follow from the design.

| Option | Result |
|---|---|
| Move the stream to the other copy after 20 ms | A move sends the shard's subscriptions and a replay. That would happen for every shard, twice for each stall. We keep it for a leader that stays slow. |
| Keep a stream from both copies | Each change would be sent twice, all the time, to hide a rare stall. |
| Hedge each request for a fill, and cache the answer | The second copy does not know what the follower holds, so nothing would keep the entry up to date. |
| Hedge each read after 20 ms, and nothing more | Two leaders that stall alternately, for 200 ms in every 2 s, would need hedges for 4.5% of the misses, which is the whole budget. |
| **Hedge, and also divert new misses to the second copy while the source is silent** | Chosen. A stall costs only the hedges of its first 20 ms, and later misses do not wait at all. |

[The page on failover](../docs/internals/failover.md#the-second-copy) describes the result. Three choices were not obvious.

**The budget for hedges is a share of the misses, and not of the reads.** With 97% hits, 5% of the reads would be more than all of the misses, so such a budget would protect no leader.

**A hedge carries the queries of one read, and not a shared request for a fill.** Several reads may wait for one fill, and they join it at different watermarks. A second copy that is new enough for the first read may be too old for
the last. A separate query for each read has no such problem, and it also covers links that lie too deep in a list to be cached.

**An answer that is newer than the follower's stream is dropped.** To use it, the connection would have to record that version and check it on every hit, as it does after a fallback.

## Results

We ran `ROWS="leader-stall leader-disk leader-kill" LENGTH=20 RATE=72000 make bench-stalls`, alone on a virtual machine of 8 cores. It has three regions, each of two leaders and four followers,
at 50,400 renders a second, which is 70% of the highest rate. The figures are the share on time in the worst region, and in brackets the share in its worst 5 s.

| Fault | Target | Before (db90fe0), one run | After (7b82fe4), the worst of three |
|---|---|---|---|
| One leader at a time stops for 200 ms, every 2 s | 99.9% | 99.26% (99.03%) | 99.998% (99.993%) |
| One leader's disk takes 50 ms | 99.9% | 97.86% (91.5%) | 100% |
| A leader is killed, and returns | 99.9% (99%) | 100% | 100% |

The last row shows only that nothing became worse, since this small trial did not reproduce the 96.5% of an earlier run. The second copy does not help writes. With the slow disk their median was 1.7 s, and 38 of 20,000 failed.

In a run with stalls, a follower sent about 150 hedges and diverted about 1,100 misses in twenty seconds, and never exceeded its budget. With the slow disk, each follower
that was paired with that leader moved its streams once. Most hedges were sent while the caches were cold, and the source still answered first in five of six of those cases.

## What a second copy costs

Our target was a cost of at most 15% of the renders for each core, and **we missed it at the highest rate**. We ran `make measure-second-copy` with `PEAK_FLAGS="--budget 50 --warm-up 10 --seconds 4"`, on the same machine, with three regions of two followers.

| Renders a second for each core | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| One leader | 77,550 | 62,789 | 74,094 |
| Two leaders that divide one copy | 72,650 | 58,403 | 52,096 |
| Two leaders with a copy each | 48,162 | 44,962 | 40,203 |
| The cost, against the row above | 34% | 23% | 23% |

At an equal rate of 180,000 renders a second, in one run each, the servers used 3.38 cores with one copy and 3.85 with two, which is 12% fewer renders for each core.
The followers used the same CPU in both, so pairing has removed their part of the cost. All of the rest was on the leaders, with 0.43 cores in the workers and 0.17 in the readers, because each replica
logs, prefetches and applies every write. The searches show more than 12% because these 8 cores also run the load generators. The extra work therefore lowers the highest rate, and every render costs more at a lower rate.
To cut the cost further, a replica would have to apply a write without evaluating it, which [we have compared before](applying-writes.md).

### With the servers on their own cores

The script now gives four cores to the servers and the other four to the load generators, and it also offers every cluster the same rate. The figures compare two copies with one copy that is divided between two leaders.

| Three rounds each | 812c4c0 | 799006f |
|---|---|---|
| Renders a second for each core, with one copy | 45,330, 41,583, 43,669 | 47,119, 50,490, 44,038 |
| With two copies | 33,751, 37,132, 29,592 | 38,532, 41,498, 42,141 |
| The cost at the highest rate | **26%**, 11%, **32%** | **18%, 18%**, 4% |
| The cost at 64,000 renders a second | 7%, 10%, 6% | 2%, 1%, 1% |
| The leaders' extra µs for a render at that rate | 6.7, 9.7, 8.4 | 8.3, 5.2, 6.7 |

No change between these commits was meant to affect the cost, so the spread is the noise of the search. The last row is the figure to trust: about 7 µs for a render, which is over 100 µs for each write at each new replica.
The total at an equal rate understates the cost of two copies, because followers on busier cores form larger batches and so use less CPU.

A profile of leaders under 2,400 writes a second shows no single cause. Writing to RocksDB takes 18%, reading it 11%, sending 9%, polling 6%, applying 5%, preparing prefetches 5%, and receiving Raft messages 4%.
We tried two things, once each, at 100,000 renders a second:

- **We spaced the packets between a region's two leaders** by 20 ms, as between regions, because we guessed that those small packets were the cost. The leaders took 23 µs for a render either way.
- **We ran prefetches and reads on the worker's thread.** That saved about 2 µs with two copies, but as much with one. We built [a safe form of it](stock-client-cost.md#what-we-tried), and removed it.

So we still miss the target at the highest rate. The cost is proportional to the writes, and only a replica that does less for each write would lower it.

## Finding a slow leader when few hedges can be sent

At 85,000 renders a second, a region with one slow disk had 99.67%, 98.45% and 98.89% on time. Our guess was that too many misses were waiting for any to be hedged. We sampled each follower's counters four times a second, and found three causes, of which the guess was one.

1. **A follower that had spent its hedging budget never left the slow leader.** The rule asked whether the second copy had won most of the *overdue* misses. With the budget spent, only one in twenty of those was hedged, so the rule could not be met. It now asks about the misses that were hedged, which are a fair sample.
2. **With 2,048 misses waiting, a follower sent no hedges at all**, because that looks like overload. But one slow leader causes the same backlog. The follower now still sends 80 hedges a second, as probes. In a true overload the second copy refuses them or is as slow, and the follower stays.
3. **After 30 s the follower tried the slow leader again**, and took another 0.75 s to leave it. A leader that has been left is now left again after one slow period.

We did not make a spent budget a reason to leave at once. A leader that sheds also cancels the budget, so followers could have moved back and forth during an overload.

`ROWS=leader-disk make bench-stalls` ran three times on each of three virtual machines of 8 cores. The figures are the percentage on time in the worst region.

| | Machine 1 | Machine 2 | Machine 3 |
|---|---|---|---|
| Before, at 85,000 renders/s | 100, 99.91, 99.44 | 87.8, 99.77, 99.50 | 98.68, 99.78, 97.23 |
| With the first two fixes, at that rate | 100, 99.75, 99.97 | 99.996, 98.69, 70.1 | 99.95, 98.07, 99.12 |
| With all three, at 70% of each machine's own highest rate | 99.995, 99.997, 97.0 | 100, 99.998, 99.60 | 99.89, 99.99, 100 |
| That rate | 141,000 | 66,000 | 77,000 |

The rows are hard to compare. The fixed rate was over 70% of what machines 2 and 3 could do, and in their worst runs other regions were late too. The clear gain is at the start of the fault: Virginia alone was late in the first measured second in four runs of nine before, and in none with the first two fixes.
The 97.0% came back to that pattern at a higher rate. The run before it had moved all four followers to the leader that was then slowed, and had used part of their budgets.

A slow disk still hurts writes, because a primary does not hand over for being slow. In one run, 6% of all writes ended `UNKNOWN`.

## What the simulator found

Random seeds catch both planted defects: using an answer that is ahead of the stream, and using a copy that is behind the follower. They also found a real bug, [a diverted miss that was never sent](bugs-found.md#a-diverted-miss-was-never-sent-to-its-source).
