# When a follower is behind: serve stale data, refuse, or wait

*The mechanisms in this entry no longer exist. They were [replaced by a single rule](source-selection-rule.md).*

This entry continues [the first design for choosing a source](choosing-a-source.md). A *near* replica is in the follower's own region, and a *far* replica is in another. A follower *probed* replicas,
and each answered with an *offer*, which said up to which version it could stream.

## The problem

Promise 4 forbids a follower to serve stale data five seconds after a fault has healed. Promise 7 requires it to serve stale data during a network partition. A follower cannot always tell which of
the two situations it is in. [The entry on real machines](real-machines.md#a-follower-and-its-leader-came-back-together) tells how we came to refuse reads at a follower that knows that it is behind. After that change,
the worst run kept promise 4 with only 0.17 s to spare, and promise 7 was still broken in one case.

We used the trial that had found both problems. It runs 55 nodes on six cores, with 6,000 writes a second of 3 KB each. Two regions are killed for 35 s, then one is killed for 30 s, and then both are partitioned from the rest for 27 s.

| Change | How long reads stayed stale after each of the three faults healed | Staleness with no fault |
|---|---|---|
| Before (f6ae198) | 1.9, 1.0, 4.8 s | 3.7 s |
| The follower must reach every offered version within 3 s, counted from when it began to dial that replica | 2.9, 1.3, 4.1 s | 4.8 s |
| Also, up to a second in which the follower was behind without knowing it counts towards those 3 s | 4.5, 0.7, 3.8 s | 4.1 s |
| Also, [leaders no longer stall](catching-up.md), and a follower that cannot tell whether it is behind holds its reads | 0.7, 0.4, 3.2 s | 1.5 s |

Each row is one run on a shared machine, and the last row contains two changes. So we took the causes below from the recorded histories and the logs, and not from the differences between these rows.

## A deadline for every offered version

The follower had remembered only the first offer from each replica. So a follower that caught up in steps could be behind by twice the limit. It also checked the limit only when a message arrived,
although late messages were the very trouble. We made the follower remember all offers, and stored the time at which a shard's cached entries expire in the state that each read looks at. That one time replaced two
separate timers for the same deadline.

**That change broke promise 7** (seed 1659415). A region's partition healed and came back within two seconds, and its follower was refusing reads because of offered versions that it could no longer get. A follower takes 2 s to notice
a partition. So we made it refuse a read only when a far replica had answered a probe that was sent after the read arrived. Until then the read waited, unless 8,192 others were already waiting.

## Holding reads when the follower cannot tell whether it is behind

In the third run of the table, a restarted follower received no useful offer for 4.5 s, because the far leader that it had reached fell silent. No rule about offers can fix that.

| Option | Verdict |
|---|---|
| Refuse reads until some replica confirms that the follower's data is current | Not tried. A region that restarts during a partition would answer nothing. |
| Judge the age of the data by the wall clock | Not tried. The wall clock cannot tell a partition from a slow leader either. |
| Make reads wait, once, for at most 4 s (`suspense.rs`) | Chosen. |

The follower began to hold reads 3 s after it started, if it had no current stream by then. It also did so when its stream had been unhealthy for a long time while a connected replica did not answer. The wait was shorter than a read's deadline, so a
region that really was partitioned answered late, and refused nothing. This gave promise 4 a further 2 to 4 s of slack, but it was no guarantee.

The mechanism had two bugs. The first version also held reads that had arrived before the holding began and had been waiting behind a write, and one such read ran out of time (seed 21429). A review then found that the follower refused the reads that it had no
room to hold: 3,808 of 12,000 reads, at a follower that restarted during a partition. We made it serve those reads if it had no connection to a far replica.

## Promise 8 applies to each connection, and not to the whole follower

A follower that has streamed from a far replica is ahead of its own region's replica. If the WAN then fails, promise 8 (no going back) lets the near replica answer a miss only if the reader has not seen a newer version of the item.
The follower kept a Bloom filter of the items that had changed during the far stream, and we refused the read if *any* client might have seen a newer version.

During the trial's partition, 2,600 reads were refused. At first we counted them all as breaches of promise 7. That was wrong, since most were reads of items that the same connection had seen, which promise 8 may forbid. But about 190 were a
connection's first read of the item, and those were real breaches.

So we gave each connection a Bloom filter of its own, of the items that it was shown while a shard streamed from a far replica (`shown.rs`). The filter took memory only during that time. A read was refused only if both the
connection's filter and the follower's filter contained the item. In the next three runs, no first read was refused. In a trial with fewer and busier connections 3 were, which a filter's false positives would explain.
HTTP kept the old rule, since its requests were spread over many connections to the follower.

We fixed one more case. The near replica was not allowed to answer as long as the follower had a connection to any far replica. So two regions that were partitioned from the rest together refused misses for as long as the partition lasted. We made the
follower disregard a far replica after 2.5 s, if that replica said that it was behind the follower.

**The filters were still too coarse.** An independent check found 521 of 8,907 reads refused in one partition, for items that the connection had read only *before* they changed. Another 9 were for items that it had never read. We made two more changes:

- A connection recorded an item only if the version that it was shown was later than the start of the far stream. That also left its filter far emptier.
- The filter, which at first had a fixed size of 4 KiB, grew from 1 KiB to 1.3 MiB. The fixed filter had been full after 70,000 reads, and 6,420 of 14,566 first reads were then refused.

Two needless kinds of refusal remained. One was the filters' false positives. The other was an item that had been shown at a version which the near replica had since reached, and that had then changed again. To be exact, a connection would have to keep a version for each
item, which is what [the replacement](source-selection-rule.md) does.
