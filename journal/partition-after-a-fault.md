# A cut that follows another fault

*This mechanism was later [replaced by one rule](source-selection-rule.md).*

**Problem.** [Promise 8 excuses a refusal](serving-stale-data.md#promise-8-binds-a-connection-and-not-a-follower) only to a connection that has seen too much. So a connection that opens
during a cut must always be answered, and we had written that it always was. Then an independent check saw some refused. The simulator could not have, since it
demanded promise 7 only after one loss from a healthy cluster.

It now has [a trial](../testing/sim/src/scenario/partition_after_faults.rs) that cuts a region or two off before they have got over a storm. Run alone, by a temporary edit of `run.rs`, 8 of its first 4,000 seeds failed; the counts "of" so many seeds below were found that way too. Those, a
recorder on real processes, and a review found five causes. None gave a wrong answer.

## A replica that lost power was behind its followers

The log is synced, but not how much of it is committed, so a replica restarts a few hundred milliseconds behind what it had told its followers. Its group fixes that at once. In a cut nobody
did, and **every miss on those shards was refused, on every connection, until the heal.** All eight seeds were this.

| Option | Verdict |
|---|---|
| Sync before telling the followers | Not tried. It adds a sync to every write's way to be seen, for a rare fault. |
| Keep a detour's filter always, over the last few seconds | Not tried. It costs on every change and fill, and still refuses whatever changed in them. |
| Let the replica apply its log up to the follower's version | Unsafe. An old disk may hold other entries there, and two entries can have one version. |
| The follower *reminds* it of the index and term of the last entry that it had applied | Chosen. A log that has that entry is the committed one up to it, which is also how Raft learns of commits from votes. |

So each watermark on a stream now comes with its entry, in about four bytes, and the peer protocol is `LIANA/3`. With the term left unchecked (*blind-reminder*), seed 17 applies an entry that was never committed.
A review found that a stand-in's answer also binds the follower, so that carries its entry too. Without that, one seed of 15,000 fails.

## Questions to a stand-in were lost

A leader takes on only 256 long reads at a time, and shed the rest of a stand-in's questions in silence. A cut takes 2 s to notice, so the misses of those seconds all come at once.
With lists read 10,000 at a time, 478 of 60,090 first reads on new connections were refused. A shed question is now said to be, and is asked again; so is one whose link broke.

## The wait for a lost stream counted as load

After heavy loss, followers shed reads for 2 s of the cut: 182 of 65,401. We guessed that slow answers from afar looked like a queue, and let 4,096 misses wait for those, not 64.
That left 163 of 68,860. The cause was that a fetch kept its age when it was sent again on a near stream, so that its new leader seemed to have taken seconds.

| In that trial, once each | Refused | Times that a follower began to shed |
|---|---|---|
| A fetch's age starts again | 0 of 67,373 | 5 |
| And 4,096 may wait for another region | 0 of 68,290 | 0 |

Both were kept. The second might have let a region whose leader is dead swamp another's, but `RATE=640000 TRIALS=leader make measure-faults` showed no cost:
93.5, 93.5 and 92.5% on time with it; 93.4, 92.4 and 89.9% without; and 93.3, 93.0 and 89.5% before any of this. That load does not overload a leader, and a higher one was not tried.

## Refusing a moment too soon

A follower that had been behind for 3 s refused a read as soon as any far replica answered a probe, even one with nothing newer, or while a stream that would do was opening.
That was 9 seeds of 25,000. Now the replica must be one that it is behind, and between streams the read waits. That left one seed of 70,000, in which the follower went back to its old near replica
though a far one had what it owed. It now prefers that one.

## Looking twice for a better replica

A follower with no stream looks for 1.5 s before it takes a replica that has just restarted. If its last stream had already stopped flowing, it had been looking all along,
and reads that were waiting ran out of time: two seeds of 40,000, and seed 3238447. Now it takes that replica at once.

While fixing that, we had also made the trial read a random half of the objects. An independent check put them all back, and seed 3131148 failed: a far stream that never opened began the 1.5 s again.
That is fixed, and the trial reads every object.

## What is left

Two regions that are cut off together, with 30% loss between them, still refuse reads in the one that is behind. Its followers can hear of a newer copy, and cannot get it in time.
They cannot tell that from a healed cluster with a slow leader, where promise 4 demands the refusal. An old answer might then be a wrong one, so we refuse.

A leader that comes back during a cut with an old disk has nothing to be reminded of, and its region refuses nearly every miss. Answering new connections from it would keep promise 7 for them,
but a reader who reconnects would then see the graph of any age, and the connections that last would gain nothing. Not built.
