# Probation for new entries

**[The whole job](the-whole-job.md#afterwards) showed only 2% to 7% fewer misses.** It has writes, and its caches had been full for under a minute.

## The problem

A render has 0.75 misses, and each costs a leader 22 µs and a follower about 6. So a tenth fewer misses saves 2 µs, which is more than any one change to a follower's code.
[The rule for eviction](eviction.md) kept a new entry for as long as one that had been read, although most fills are never read again.

## How we measured

We wrote out the reads of the benchmark's planner, with each item's size: 4 million renders on 24,000 users, for five workloads. A model of the cache replayed them, and counted the second half.
It gave the old rule 7.4 misses in 100 reads, where a real follower behind proxies had 7.0 to 7.6. The traces have no writes. We did not keep the model.

## The options

The first row has the misses in 100 reads, and the others their change. The cache has a quarter of the graph, unless the column says otherwise. In *all ids replaced*, the trace begins again with other ids, and the next 2 million renders count.

| Rule | feed | A twentieth | A half | weak skew | crawler | moving hot set | all ids replaced |
|---|---|---|---|---|---|---|---|
| The old one | 7.37 | 27.7 | 1.53 | 17.5 | 12.0 | 9.58 | 9.78 |
| **A new entry of 128 bytes or more is kept an eighth as long** | **−17%** | **−9%** | **−11%** | **−15%** | **−20%** | **−1%** | **+4%** |
| A quarter as long | −14% | | | | | | +1% |
| A sixteenth as long | −19% | −10% | −9% | −17% | −22% | +2% | |
| An eighth as long, in one queue for all sizes | −14% | −9% | 0% | −12% | −17% | +3% | |
| An eighth as long, and an entry counts seven reads, not three | −20% | −11% | −11% | −18% | −22% | 0% | +14% |

These were tried on the feed alone.

| Rule | Change |
|---|---|
| Seven reads by themselves; fifteen | −4%; −5% |
| A thirty-second as long, from 0, 64, 128 and 256 bytes | −17%, −20%, −20%, −16% |
| An eighth as long, but not for an item that was evicted within the last 0.3, 1 or 3 cachefuls | −17%, −15%, −10% |
| Weighing by the size to the power 1.3 | −2% |
| Fifteen reads, halved at each reinsertion | +2% |
| A header that is 4 or 8 bytes shorter | −4%, −8% |

The chosen rule needs no new structure: an entry on probation joins the queue of entries eight times its size. Segments are half as large in a cache of under 128 MiB, since there are two more queues. A leader's cache keeps its own rule.

A real follower with 55 MiB missed 5.62 reads in 100 with this rule, and 6.63 with the old one, after 1.1 million renders from a batching client. That is one run of each. With seven reads it missed 6.06, since those take longer to settle.

## Wrong guesses

- **We first took the seven reads too**, in "Put a cache's new entries on probation", because no workload of the benchmark got worse. But none replaces all that is popular, and then the old entries hold their memory for twice as long. "Count three reads of an entry again" undid that part.
- **We expected to need a memory of evicted items**, as S3-FIFO and TinyLFU have. The more it remembered, the worse it did: a second read within a few cachefuls says little of an item.
- **An earlier replay had put every such rule at 4% to 7%.** It had such a memory, and one queue for all sizes. A quarter to a third of its misses were an item's first read, which no rule can save.
- **Our first run on a real follower showed no gain**, with 5.6 against 5.4. It was overloaded, and two thirds of its renders were shed.

## What it costs, and what remains

**A cache adapts more slowly.** In the first half million renders after all ids are replaced, the model misses 18% more often than it did. The gain comes slowly too, since entries must earn their place, so a short benchmark shows only a part of it.
A miss is an eighth larger on average, because the small ones are those that were saved.

A header of 12 bytes and a bucket of 11 are now the next step. We found no way to shorten them that suits any ids.
