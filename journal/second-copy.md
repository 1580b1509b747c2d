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

