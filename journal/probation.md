# Probation for new entries

## The problem

A render has 0.75 misses, and each costs a leader 22 µs and a follower about 6. So a tenth fewer misses saves 2 µs, which is more than any one change to a follower's code.
[The rule for eviction](eviction.md) kept a new entry for as long as one that had been read, although most fills are never read again.

## How we measured

We wrote out the reads of the benchmark's planner, with each item's size: 4 million renders on 24,000 users, for five workloads. A model of the cache replayed them, and counted the second half.
It gave the old rule 7.4 misses in 100 reads, where a real follower behind proxies had 7.0 to 7.6. The traces have no writes. We did not keep the model.

## The options

The first row has the misses in 100 reads, and the others their change. The cache has a quarter of the graph, unless the column says otherwise.

| Rule | feed | A twentieth | A half | weak skew | crawler | moving hot set |
|---|---|---|---|---|---|---|
| The old one | 7.37 | 27.7 | 1.53 | 17.5 | 12.0 | 9.58 |
| A new entry of 128 bytes or more is kept an eighth as long | | −9% | −11% | −15% | −20% | −1% |
| **The same, and an entry counts seven reads, not three** | **−20%** | **−11%** | **−11%** | **−18%** | **−22%** | **0%** |
| The same, a sixteenth as long | | −12% | −9% | −19% | −24% | +3% |
| The same, an eighth as long, in one queue for all sizes | −18% | −11% | 0% | −15% | −19% | +3% |

These were tried on the feed alone.

| Rule | Change |
|---|---|
| Seven reads by themselves; fifteen | −4%; −5% |
| Probation by itself: a half, a quarter, a sixteenth, a sixty-fourth as long | −8%, −14%, −19%, −20% |
| A thirty-second as long, from 0, 64, 128 and 256 bytes | −17%, −20%, −20%, −16% |
| An eighth as long, but not for an item that was evicted within the last 0.3, 1 or 3 cachefuls | −17%, −15%, −10% |
| Weighing by the size to the power 1.3 | −2% |
| Halving the count of reads at each reinsertion | +2% |
| A header that is 4 or 8 bytes shorter | −4%, −8% |

We chose the strongest rule that made no workload worse. It needs no new structure: an entry on probation joins the queue of entries eight times its size.
The third bit of the count came from the segment's number, so a partition can still hold 64 GiB of the worst size. Segments are half as large in a cache of under 128 MiB, since there are two more queues.

A real follower with 55 MiB missed 6.06 reads in 100, against 6.63, after 1.1 million renders from a batching client. Misses are counted, so the shared machine does not affect them.

## Wrong guesses

- **We expected to need a memory of evicted items**, as S3-FIFO and TinyLFU have. The more it remembered, the worse it did: a second read within a few cachefuls says little of an item.
- **An earlier replay had put every such rule at 4% to 7%.** It had such a memory, and one queue for all sizes. A quarter to a third of its misses were an item's first read, which no rule can save.
- **Our first run on a real follower showed no gain**, with 5.6 against 5.4. It was overloaded, and two thirds of its renders were shed before they could miss.

## What it costs, and what remains

The gain comes slowly, since entries must earn their place: the model gives 10% after 0.3 to 0.6 million renders, and 16% after twice that. So a short benchmark shows a part of it.
A miss is an eighth larger on average, because the small ones are those that were saved. A leader's cache keeps its own rule for new entries, and only counts further.

A header of 12 bytes and a bucket of 11 are now the next step. We found no way to shorten them that suits any ids.
