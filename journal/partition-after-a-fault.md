# Refused reads in a network partition that follows another fault

*Most of the mechanisms in this entry no longer exist. The way in which a follower chooses its source was [replaced by a single rule](source-selection-rule.md).*

This entry continues [the one on stale data](serving-stale-data.md). A *near* replica is in the follower's own region, and a *far* replica is in another. In the design of that time, a follower that was ahead of its near
replica could take no stream from it. During a partition it sent that replica separate queries for its misses instead, and Bloom filters of the items that had changed told it which answers it could use.

## The problem

Promise 7 says that a partitioned region answers reads. [Promise 8 excuses a refusal](serving-stale-data.md#promise-8-applies-to-each-connection-and-not-to-the-whole-follower) only on a connection that has already seen a newer version of the item.
So a connection that opens during a partition must always be answered, and our documents said that it always was. Then an independent check saw some such connections refused. The simulator could not have found this, since it
checked promise 7 only after a single fault in a healthy cluster.

The simulator now has [a scenario](../testing/sim/src/scenario/partition_after_faults.rs) that partitions one or two regions before they have recovered from a period of random faults. We ran that scenario alone, by a temporary edit of `run.rs`, and 8 of its first 4,000
seeds failed. The counts of failing seeds below were found in the same way. Those seeds, a recorder of clients' histories on real processes, and a review found five causes. None of them gave a wrong answer.

## 1. A replica that lost power restarted behind its followers

A replica syncs its log, but not its commit index. So after a power cut, it restarts a few hundred milliseconds behind the position that it had reported to its followers. Normally its Raft group tells it the commit index at once. In a partition no replica
could, and **every miss on those shards was refused, on every connection, until the partition healed.** All eight failing seeds had this cause.

| Option | Verdict |
|---|---|
| Sync the commit index before reporting it to the followers | Not tried. Every write would wait for one more sync before it became visible, for the sake of a rare fault. |
| Always keep the Bloom filter of changed items, covering the last few seconds, so that the replica may answer for the other items | Not tried. It costs something on every change and every fill, and it still refuses whatever changed in those seconds. |
| Let the replica apply its log up to the follower's version | Unsafe. An old disk may hold other entries there, and two different entries can have the same version. |
| The follower *reminds* the replica of the index and term of the last entry that the replica had applied | Chosen. If a log has that entry, then the log is committed up to that entry. Raft learns of commits from votes by the same argument. |

So each watermark on a stream now comes with the index and term of its entry, in about four bytes, which made the peer protocol `LIANA/3`. The planted defect `reminder-commits-any-entry` leaves the term unchecked, and with it seed 17 applied an entry that was never committed.

A review found that the near replica's answer to a separate query also set a position that the follower could not go back from. So we made that answer carry its entry too. Without that, one seed of 15,000 failed.

## 2. Queries to the near replica were dropped

A leader accepted only 256 long reads at a time, and it shed the rest of these separate queries without telling the follower. A follower takes 2 s to notice a partition, so the misses of those seconds all reached the leader at once.
In a trial that read lists 10,000 at a time, 478 of 60,090 first reads on new connections were refused. We made the leader say when it shed a query, and made the follower send that query again. The follower also sent a query again if its connection had broken.

## 3. The wait for a lost stream was mistaken for overload

When a partition followed heavy packet loss, followers shed reads for 2 s of the partition: 182 of 65,401. We guessed that slow answers from a far replica looked like a queue. So we let 4,096 misses wait for a far replica, instead of 64.
The guess was wrong, since 163 of 68,860 reads were still shed. The real cause was that a miss kept its age when it was sent again on a stream from the near replica. The near leader therefore seemed to have taken seconds to answer it.

| In that trial, one run each | Reads refused | Times that a follower began to shed |
|---|---|---|
| A miss's age starts again when it is sent again | 0 of 67,373 | 5 |
| Also, 4,096 misses may wait for another region | 0 of 68,290 | 0 |

We kept both changes. The second might have let a region whose leader is dead overload another region's leader, so we measured that with `RATE=640000 TRIALS=leader make measure-faults`, and saw no cost.
With the second change, 93.5, 93.5 and 92.5% of renders were on time. Without it, 93.4, 92.4 and 89.9% were, and before any of this work, 93.3, 93.0 and 89.5%. That load does not overload a leader, and we did not try a higher one.

## 4. The follower refused a moment too soon

A follower that had been behind for 3 s refused a read as soon as any far replica answered a probe. It did so even if that replica had nothing newer, or while a stream that would have served the read was opening.
That failed 9 seeds of 25,000. We made the follower refuse only if it was behind the replica that answered, and made a read wait while the follower was between two streams.

That left one failing seed of 70,000. In it, the follower went back to its stale near replica, although a far replica had the version that the follower was required to reach. We made the follower prefer that far replica.

## 5. The follower searched twice for a better replica

A follower with no stream searched for 1.5 s before it accepted a replica that had just restarted. But if its last stream had stalled before it closed, the follower had been searching all along. The second search made
waiting reads run out of time, in two seeds of 40,000 and in seed 3238447. We made the follower accept the restarted replica at once in that case.

While fixing that, we had also changed the scenario to read only a random half of the objects. An independent check made it read all of them again, and seed 3131148 then failed: a far stream that never opened started the 1.5 s again.
We fixed that too, and the scenario reads every object.

## What was left

**Two regions that were partitioned from the rest together,** with 30% packet loss between them, still refused reads in the region that was behind. Its followers could hear that newer data existed, and could not get it in time.
They could not tell that situation from a healed cluster with a slow leader, in which promise 4 requires the refusal. A stale answer might therefore have been a wrong one, so we refused.

**A leader that comes back with an old disk during a partition** lacks the entry of which its followers would remind it, and its region refuses nearly every miss. Answering new connections from that disk would keep promise 7 for them.
But a reader who reconnects would then see a graph of any age, and long-lived connections would gain nothing. We did not build it.
