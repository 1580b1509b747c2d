# Running on real machines

This entry tells how we reached [the figures of version 1](version-1-at-scale.md), and [a later entry](a-thousand-nodes.md) continues it. At first we could get only two machines. One busy machine was no substitute, since runs of 100 nodes and more were starved of CPU there. Later we were granted machines a few at a time, up to 141, of which
four disappeared without warning. Our requests for 250 were refused, so there is no run of 1,000.

## A hundred nodes carried less than 25

25 nodes, with leaders of two cores, passed at 60,000 renders a second. But 100 machines of one core failed at 20,000. The leaders' machines were saturated, though Liana used only a fifth of the core, and the rest went to handling packets. Ids were assigned to followers by a hash, so every follower
sent misses to every leader, and a leader's packets grew with the size of its region.

We ruled out *pacing each follower's connection* on paper. Such a machine handles some 5,000 packets a second, so with 40 followers each connection would have to wait 27 ms, three times in each render. Each step in the table includes the steps before it. The figure is the share of renders on time in the worst region.

| At 100 nodes | 80,000 renders/s | 120,000 |
|---|---|---|
| As it was | 5% | 0% |
| Each follower's slots on one leader, and packets between regions 10 ms apart | 95% | 82% |
| Only one load generator reads the servers' metrics; three load generators in each region | 89% | 87% |
| Leaders on the machines that lose least time to their hosts; packets up to 20 ms apart | 99.5% | 98.6% |
| Syncs up to as far apart as the packets | 99.92% | 99.84% |

The machines varied from minute to minute, as the third row shows, so only the large steps are certain.

**The server now says which follower owns a slot**, through `SLOTS`, since only the server knows where the shards are. Followers are assigned to leaders, and then slots to followers, each by the highest hash that still has room ([owners](../core/model/src/cluster/owners/mod.rs)). It would be simpler to cut the sorted slots into equal ranges,
but a new follower would then move half of them. Fixed groups of followers are uneven unless the numbers divide. After the change, a leader sent 340 packets a second to each of its four followers, and about 10 to each other follower.

**Packets between regions are spaced** by a quarter of the round trip ([pacing.rs](../server/node/src/pacing.rs)). A burst of four may pass at once, so that a single write need not wait. Under load, writes are slower by some tens of milliseconds. A single write then also measured 2 to 4 ms slower, but [the machine had caused that](commit-path.md#the-latency-of-a-single-write).

**The measurement disturbed itself.** Fifteen load generators each read 100 servers' metrics as a trial began, and the small machines stalled for up to 350 ms. We threw away two series of trials. One began before the graph was loaded, and rightly reported missing links. In the other, two leaders'
machines disappeared. The first two trials of each series only warm the caches, and are not among the results.

**Three things did not help.** Batches of 8 ms from the load generators made the slowest renders slower. Spacing the leaders' iterations by 3 ms saved a fifth of the machine's CPU, but added some 10 ms to the median. With 250 nodes, putting the leaders on large machines gave 99.5% at 275,000 renders a second
against 98.1%. But 99.9% was still reached only at 165,000, and then a machine disappeared.

**A few renders in a thousand were still late**, at any rate. Some machines lost half of their time to their hosts. We ran a probe that only slept, at real-time priority. In many of the late seconds it found that leaders were stopped for about 20 ms at intervals of 100 ms, as a CPU quota would stop them. In
other late seconds it found nothing, so we cannot rule out a pause in Liana itself. A render touches several followers, and waits for the slowest.

## The second series: the slowest renders

The second time, we could get no more than 36 machines, in eight requests over 85 minutes. So we looked closely at a cluster of 25.

- **Replies in order** made a render wait for the leader of every follower that it touched. That cost grows with the region, and [tickets](tickets.md) remove it. In one region of 25 nodes, tickets raised the share on time from between 57 and 80% to over 98%.
- **Asking a second follower** gave no clear gain. No follower fell silent for long.
- **We wrongly suspected BBR.** In some late seconds the renders' latencies were spread evenly up to 200 ms, and no machine had stalled. These machines use BBR, which cuts a connection's window to four packets for 200 ms every ten seconds, and we saw it do so. But with CUBIC on our sockets there were just as many late seconds.
  They occurred in only one region, and remain unexplained.
- **The load generators' machines** lost up to half of their time to their hosts. That happened in the worst trial that we looked into, which was 40% on time. Its servers were a third busy or less, except for one leader at 70%. One such machine cannot offer more than about 30,000 renders a second.
- **A leader's single core** is otherwise the limit. It is 55% busy at 65,000 renders a second, and half of that is the network tunnels and the kernel. From 75% busy, its host stops it for 20 ms at a time.

So these machines cannot tell 99.9% from 99%: the same rate gave 100% and 40% within minutes. They can show that the cost of a render stays level as the cluster grows. At the same load for each node, it was 65, 70 and 70 µs at 25, 100 and 250 nodes.

## The third series

We had 100 machines, and then 150, with load generators beside them. The first of those runs led to [fewer packets for leaders](packet-pacing.md). With that change and tickets, the rates that passed rose from 51,900 to 82,100 at 25 nodes, and from 130,000 to 259,900 at 100. At 250 nodes no trial passed. The first series had once passed at 165,000, but this
time we tried nothing under 208,000. The highest rate with 99% on time rose from 260,000 to 410,000. These were different machines, so the figures are not ratios from one run.

- **The load generators caused much of the lateness.** Each read its replies and sent its next rounds once every 4 ms. On a machine that lost time to its host, replies missed the next iteration, and every round took two iterations. One load generator was 73% on time, while two others that used the same followers were at 99.9%.
- **We varied the load generators' interval**, with 40 followers and on eight machines of 2, 3 and 4 cores. The median render took 15 to 40 ms with iterations every 4 ms (on three machines), 13 to 36 with 1 ms, 16 to 59 with 2 ms, 28 to 82 with 8, and 13 to 48
  when the load generator never slept. We chose 1 and 2 ms, and left the batching of reads to the client library.
- **We wrongly guessed that large machines lose more time than small ones.** Machines of two cores lost as much, and the loss came and went within a minute. So choosing the best machines helps only for a while.
- **One follower's machine** lost half of its time, in stalls of up to 65 ms. Its region was the one that failed in six of the seven failed trials at 100 nodes.
  At 250 nodes, stopping that follower did not make a trial pass, because load generators and other machines stalled instead. This is the case for which we had built [asking another follower](tickets.md), and which that trial had never met. We had no machines left to try it again.
- **We threw away two series at 250 nodes.** One began while a region was still loading the graph, and rightly reported 78,000 missing items and links. Three trials on the same cluster, once it was loaded, reported none.
  Those three began late and out of step, and we used them only to choose machines.

**What prevents 99.9% at 250 nodes.** Even in the best trials p99 was about 70 ms, probably because of cold pages that miss in every round. That leaves room in the deadline for about one stall. In 66 of 70 cases (14 trials in five regions), some machine of the region stalled for about 20 ms or more, and typically 4 machines did.
Five changes gave more room: pairing followers with leaders, spacing packets, tickets, pacing by the leader's replies, and answering reads in the same iteration. Two changes did nothing. We did not try steadier machines, a second copy in each region to ask when the first is slow, or sending the fills for a page's next round before they are asked for.

## A follower and its leader came back together

*The mechanisms in this section were later [replaced by a single rule](source-selection-rule.md).*

**How we knew.** We cut the power to a tenth of the machines, and `liana verify` found every promise kept. But three load generators had seen reads that were 18 s old, in a region that was never partitioned. The recorded history showed
that the reads came from followers that had lost power together with their leader. One of them served stale data until 4 s after the last restart, and promise 4 allows 5. There were two causes:

- A new follower in a large cluster gave its near replica 2.3 s before it connected to a far one, so that a new cluster would not open connections to every region. But it accepted a recovering replica as a last resort after only 1.5 s. We made it look further at once if that replica held any data.
- The follower then tried the far replicas one at a time, in periods of 2 s that were aligned to its own clock, so the first period could be too short to be of use. We made the periods count from when the stream became unhealthy.

We tested that on one machine with 55 nodes, killing a leader and a follower together for 20 s in three regions. Stale reads ended after 1.6 to 1.7 s before the fix, and after 0.1 s with it (c906314).

**That fix was wrong when two regions restarted.** An independent check restarted a region together with its nearest neighbour, after 35 s of heavy writes. It got stale reads for **6.2 to 9.0 s**, four times out of four. The
older build gave 4.9 s in one run. The nearest far replica was now stale too, and the follower spent two whole periods on it: one before it turned to its last resort, and one after.

Trying one replica at a time was the mistake. A period was 2 s long so that the follower could connect to one replica, observe it and adopt it before trying the next. But there is no need to drop the first replica in order to try the second. So we made the
search *widen*, by one replica every 0.4 s, and pause when it found a current one (`probes.rs`). Two of those runs then gave 1.2 s and 0.6 s. This costs more connections when the nearest replica is of no use: a region that is partitioned tries all four others.

**That was not enough either.** In another check on six cores, where the surviving leaders' iterations took up to 1.5 s, reads were still stale for **6.5 s**. Every rule for moving waited for a far replica to be continuously healthy, and a starved
replica probably never was. We had kept tuning how soon a follower moves, and had never built the other half of promise 4, which is that a follower that has not moved must refuse reads. So we made the follower remember the first version beyond its own that each reachable replica offered.
After 2.7 s it took any stream that had that version, and after 3.3 s it answered `OVERLOADED` until it had that version too (`lag.rs`). That gave 5.0 s, probably because the first offer also came late. So a follower that had just started,
and was far behind, counted from its own start. The alternative was to make those reads wait, but they would have filled the queue of misses that other shards need.

The next check found another path to the same failure, with reads that were stale for **12.3 s**. A follower lost a far stream while it was changing its source, concluded that it was partitioned, and let its stale near replica answer misses. We made it do
that only when no connection to a far replica was up. When we made that run once more, reads were stale for 1.9, 1.0 and 4.8 s after its three faults healed.

That left little margin. Also, a region that was partitioned while it waited for a snapshot refused too many reads. [A later entry](serving-stale-data.md) deals with both, and [another](catching-up.md) explains why the leaders' iterations were so long.

## Timing the power cut of a tenth

`liana verify` gave no failover time for the power cut of a tenth of the machines, so we read its recorded history (421 MB, not kept here) with a throwaway script. The script applied `verify`'s own rule
([one_leader.rs](../tools/verify/src/checkers/one_leader.rs)): for each probed shard and each surviving follower, take the longest pause between two acknowledgments while the fault lasted.
For the run's other two faults it reproduced `verify`'s own 2.973 and 2.002 s. For this fault it gave 2.268 s, the worst of 37 such pairs.

That figure would have been misleading. Only four pairs paused at all, and each was a follower whose own region's replica had died. We worked out [the placement](../core/model/src/cluster/placement.rs) to see
why. The five dead leaders had no shard in common. They held the primaries of 20 of the 200 shards, and none of those had been probed. So we looked at the ordinary clients' writes to those 20 shards. Those writes are too sparse to time a pause, but the first
acknowledgment gives an upper bound. The times count from the recorded time of the power cut, which may be off by half a second.

| Shard | 124 | 24 | 156 | 118 | 12 |
|---|---|---|---|---|---|
| Acknowledged a write again after | 2.3 s | 2.4 s | 2.4 s | 2.6 s | 2.9 s |

We found no write to the other fifteen shards in those seconds, so they are not timed. There were 4,837 writes through surviving followers, from a second before the power cut to its end. Of those, 36 ended in `UNKNOWN` and 6 in `UNAVAILABLE`.

## A slow return from a power cut

We slowed the disks to 10 operations a second, and cut the power to every machine. After the restart, one follower served stale data for 5.7 s, where promise 4 allows 5. Nothing was lost. A trace of Raft's messages in a second run showed two needless delays:

- Every replica waited a second for the lease of a primary to expire, although it had never heard of any primary.
- The slow disks had left the replicas' logs unequal. A recovering voter's acknowledgments count only up to the commit index, so Raft sent it the rest of the log a second time, on connections that were still in TCP's slow start.

We removed both, and the same test then gave 1.9 to 3.6 s in two runs, against 2.5 to 5.7. That is a margin and not a guarantee. A follower whose replica is recovering cannot tell a slow election from a network partition, and so it went on serving.

## A fast clock made every region late

With one region's clock 5 minutes ahead, no promise was broken, but almost no render anywhere was on time. To stay small, a token replaces its older writes with a coarse lower bound on versions, and it judged a write's age by its version. Versions from the fast region made all other writes look old, so even fresh writes were replaced by such bounds. A read can meet a recent bound only by a trip to the shard's home region.
Tokens now judge a write's age by the clock of its own home region. In the same test, the other regions then stayed on time.

## Can these power cuts catch a missing or late sync?

They catch a sync that does nothing: 864 acknowledged writes were lost. At first they missed a sync that merely comes after the acknowledgment. Three power cuts with every disk at 10 operations a second then caught it.
The lost writes were soon overwritten, so the checks of `FRESH`, `IFVERSION` and convergence reported the defect, and the check of promise 1 did not.

## What we did not fix

- `liana bench` takes 6 s to give up on a follower whose machine has disappeared, and it starts late while one is away. That spoiled four trials.

The next two were [fixed later](history-checker.md#timing-every-fault).

- `liana verify` cannot be told of a fault in a follower that it does not watch.
- `liana verify` times a failover only for the loss of one node or one region, so the loss of a tenth of the machines had to be [timed by hand](#timing-the-power-cut-of-a-tenth). It probes ten shards by default, which in a large cluster may miss every election.
