# A second copy for slow misses

## The problem

Each miss had one path. With one leader at a time stopped for 200 ms every 2 s, 98.4% of a region's renders were on time, with one copy of each shard or with two:
a follower left its source only after 1.5 s of silence. An earlier trial, in which the load generator hedged misses with no budget, had made a loaded cluster ten times worse.
The second copy also cost 30% of the renders for each core, partly because followers chose between the two copies by a hash, and so ignored their pairing with leaders.

## Options

None of the rejected options was built; the reasons are from the design.

| Option | Result |
|---|---|
| Move the stream after 20 ms | A move sends the shard's subscriptions and a replay, for every shard, twice for each stall. It is kept for a leader that stays slow. |
| Keep a stream from both copies | Each change would be sent twice, all the time, to hide a rare stall. |
| Hedge each fetch, and cache the answer | The second copy does not know what the follower holds, so nothing would keep the entry up to date. |
| Hedge each read after 20 ms, and nothing more | Two leaders that take turns to stall for 200 ms in every 2 s would need hedges for 4.5% of the misses, which is the whole budget. |
| Hedge, and divert new misses while the source is silent | Chosen. A stall costs only the hedges of its first 20 ms, and later misses do not wait at all. |

[The page on failover](../docs/failover.md#the-second-copy) states the result. Three choices were not obvious.

**The budget is a share of the misses, not of the reads.** With 97% hits, 5% of the reads would be more than all of the misses, and would protect no leader.

**A hedge carries one read's queries, not a fetch.** Readers join a fetch at different watermarks, and a second copy that is new enough for the first may be too old for
the last. One question for each read needs no such care, and it covers links that lie too deep to cache in the same way.

**An answer that is newer than the stream is dropped.** Using it would need a record for the connection and a check on every hit, as after a fallback.

## Results

`ROWS="leader-stall leader-disk leader-kill" LENGTH=20 RATE=72000 make bench-stalls`, alone on a virtual machine of 8 cores: three regions of two leaders and four followers,
at 50,400 renders a second, which is 70% of the highest rate. The figures are the share on time in the worst region, and in brackets in its worst 5 s.

| Fault | Aim | Before (db90fe0), one run | After (7b82fe4), the worst of three |
|---|---|---|---|
| One leader at a time stops for 200 ms, every 2 s | 99.9% | 99.26% (99.03%) | 99.998% (99.993%) |
| One leader's disk takes 50 ms | 99.9% | 97.86% (91.5%) | 100% |
| A leader is killed, and returns | 99.9% (99%) | 100% | 100% |

The last row shows only that nothing became worse: this small trial did not reproduce the earlier 96.5%. Writes are not helped. With the slow disk their median was 1.7 s, and 38 of 20,000 failed.

In a run with stalls, a follower sent about 150 hedges and diverted about 1,100 misses in twenty seconds, and nothing went over the budget. Under the slow disk each follower
that was paired with that leader moved its streams once. Most hedges came while caches were cold, and the source won five of six of those races.

## What a second copy costs

The aim was at most 15% of the renders for each core, and **we missed it at the highest rate**. `make measure-second-copy`, with `PEAK_FLAGS="--budget 50 --warm-up 10 --seconds 4"`,
on the same machine, with three regions of two followers:

| Renders a second for each core | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| One leader | 77,550 | 62,789 | 74,094 |
| Two leaders that divide one copy | 72,650 | 58,403 | 52,096 |
| Two leaders with a copy each | 48,162 | 44,962 | 40,203 |
| The cost, against the row above | 34% | 23% | 23% |

At the same rate of 180,000 renders a second, in one run each, the servers used 3.38 cores with one copy and 3.85 with two, which is 12% fewer renders for each core.
The followers used the same CPU in both, so pairing has removed their part of the cost. All of the rest was on the leaders: 0.43 cores in the workers and 0.17 in the readers, because each replica
logs, prefetches and applies every write. The searches show more than 12% because these 8 cores also run the generators, so the extra work lowers the highest rate, and every render costs more at a lower rate.
To cut the cost further, a replica would have to apply a write without evaluating it, which [we have compared before](applying-writes.md).

### With the servers on their own cores

The script now gives the servers four cores and the load generators the other four, and also offers every cluster the same rate. The figures compare two copies with one copy on two leaders.

| Three rounds each | 812c4c0 | 799006f |
|---|---|---|
| Renders a second for each core, with one copy | 45,330, 41,583, 43,669 | 47,119, 50,490, 44,038 |
| With two copies | 33,751, 37,132, 29,592 | 38,532, 41,498, 42,141 |
| The cost at the highest rate | **26%**, 11%, **32%** | **18%, 18%**, 4% |
| The cost at 64,000 renders a second | 7%, 10%, 6% | 2%, 1%, 1% |
| The leaders' extra µs for a render at that rate | 6.7, 9.7, 8.4 | 8.3, 5.2, 6.7 |

Nothing between these commits was meant to change the cost, so the spread is that of the search. The last row is the figure to trust: about 7 µs for a render, which is over 100 µs for each write at each new replica.
The total at an equal rate flatters two copies, because followers on busier cores make larger batches and so use less CPU.

A profile of leaders under 2,400 writes a second shows no single cause: writing to RocksDB takes 18%, reading it 11%, sending 9%, polling 6%, applying 5%, preparing prefetches 5%, and receiving Raft messages 4%.
We tried two things, once each, at 100,000 renders a second:

- **Spacing the packets between a region's two leaders** by 20 ms, as between regions. We had guessed that those small packets were the cost. The leaders took 23 µs for a render either way.
- **Running prefetches and reads on the worker's thread** saved about 2 µs with two copies, but as much with one. [A safe form of it](stock-client-cost.md#what-we-tried) was built and removed.

So the aim is still missed at the highest rate. The cost is in proportion to the writes, and only a replica that does less for each write would lower it.

## What the simulator found

Seeds catch both planted defects: an answer that is ahead of the stream, and a copy that is behind the follower. They also found [a diverted miss that was never sent](bugs-found.md#a-diverted-miss-was-never-sent-to-its-source).
