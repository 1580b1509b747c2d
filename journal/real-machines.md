# Real machines

[The figures](../docs/scale.md) are elsewhere. This is how they came about. At first only two machines could be had, and one busy machine
was no substitute: runs of 100 nodes and more were starved of CPU. Later, requests were granted a few at a time, up to 141 machines, of which
four vanished unasked. Requests for 250 were refused, so there is no run of 1,000.

## A hundred nodes carried less than 25

**Problem.** 25 nodes, with leaders of two cores, passed 60,000 renders a second. 100 machines of one core failed at 20,000. The leaders'
machines were saturated, though Liana used a fifth of the core; the rest went on packets. Ids went to followers by a hash, so every follower
missed to every leader, and a leader's packets grew with its region.

*Pacing each follower's link* was ruled out on paper. Such a machine carries some 5,000 packets a second, so with 40 followers each link
would have to wait 27 ms, three times in a render. Each step below kept those before it. The figure is the worst region's share on time.

| At 100 nodes | 80,000 renders/s | 120,000 |
|---|---|---|
| As it was | 5% | 0% |
| Each follower's slots on one leader, and packets between regions 10 ms apart | 95% | 82% |
| Only one generator reads the servers' metrics; three generators in each region | 89% | 87% |
| Leaders on the machines that lose least time to their hosts; packets up to 20 ms apart | 99.5% | 98.6% |
| Syncs as far apart | 99.92% | 99.84% |

The machines varied from minute to minute, as the third row shows, so only the large steps are certain.

**Who owns a slot** is now the server's to say, by `SLOTS`, since only it knows where shards are. Followers are dealt to leaders, and then
slots to followers, by the highest hash that has room ([owners](../core/model/src/cluster/owners/mod.rs)). Cutting the sorted slots into equal runs
is simpler, but a new follower would move half of them. Fixed groups are uneven unless the numbers divide. A leader now sent 340 packets a
second to each of four followers, and about 10 to each other one.

**Spacing** ([pacing.rs](../server/node/src/pacing.rs)) is a quarter of the round trip, and lets a burst of four through, so that a lone write need
not wait. Under load, writes are slower by some tens of milliseconds. A lone one then measured 2 to 4 ms slower too, but [that was the machine](commit-path.md#a-lone-write).

**The measurement got in its own way.** Fifteen generators each read 100 servers' metrics as the trial began, and the small ones stalled for
up to 350 ms. Two series were thrown away. One began before the graph was loaded, and rightly reported missing links; in the other, two leaders'
machines vanished. The first two trials of each series only warm the caches, and are not among the results.

**What did not help.** Batches of 8 ms from the generators made the slowest renders slower. Leader turns of 3 ms saved a fifth of the
machine's CPU, and added some 10 ms to the median. Putting the leaders of 250 nodes on large machines gave 99.5% at 275,000 renders a second
against 98.1%, but 99.9% was still reached only at 165,000, and then a machine vanished.

**What is left** is a few late renders in a thousand, at any rate. Some machines lost half of their time to their hosts. A probe that only
slept, at real-time priority, found leaders stopped for about 20 ms at intervals of 100 ms, as a CPU quota would, in many of the late seconds. In
others it found nothing, so a pause of Liana's own is not ruled out. A render touches several followers and waits for the slowest.

## The slowest renders, again

The second time, no more than 36 machines could be had, in eight requests over 85 minutes. So we looked closely at 25.

- **Replies in order** made a render wait for the leader of every follower that it touched. That grows with the region, and
  [tickets](tickets.md) end it. In one region of 25 nodes they took 57 to 80% on time to over 98%.
- **Asking a second follower** gained nothing clear. No follower fell silent for long.
- **A wrong guess: BBR.** Some late seconds had renders spread evenly up to 200 ms, and no machine had stalled. These machines use BBR, which cuts a
  connection's window to four packets for 200 ms every ten seconds, and we saw it do so. But with CUBIC on our sockets there were as many late seconds.
  They stay unexplained, and were in one region only.
- **The generators' machines** lost up to half of their time to their hosts. The worst trial that we looked into, 40% on time, had that, and servers that were a third
  busy or less, but for a leader at 70%. One such machine cannot offer over some 30,000 renders a second.
- **A leader's one core** is the limit otherwise. It is 55% busy at 65,000 renders a second, half of that with tunnels and the kernel. From 75% on, its host stops it for 20 ms at a time.

So these machines cannot tell 99.9% from 99%: one rate gave 100% and 40% within minutes. They can show that the cost of a render stays level. At
the same load for each node, it was 65, 70 and 70 µs at 25, 100 and 250 nodes.

## The third time

100 machines, and then 150, with generators beside them. [Fewer packets for leaders](leaders-pace.md) came of the first. With that and tickets, the rates
that passed went from 51,900 to 82,100 at 25 nodes, and from 130,000 to 259,900 at 100. At 250 none passed. The first series had passed 165,000 once, and this
time nothing under 208,000 was tried. The highest rate with 99% went from 260,000 to 410,000. The machines were others, so these are not ratios from one run.

- **The generators caused much of the lateness.** Each read its replies and sent its next rounds once in 4 ms. On a machine that lost time to its host, replies missed the
  next turn, and every round took two. One generator was 73% on time while two beside it, on the same followers, were 99.9%.
- With 40 followers, on eight machines of 2, 3 and 4 cores, the median render took 15 to 40 ms with turns of 4 ms (three machines), 13 to 36 with 1 ms, 16 to 59 with 2 ms, 28 to 82 with 8, and 13 to 48
  when the generator never slept. We took 1 and 2 ms, and left the gathering to the client.
- **A wrong guess:** that large machines lose more time than small ones. Those of two cores lost as much, and it came and went within a minute. So choosing
  the best machines helps only for a while.
- **One follower's machine** lost half of its time, in stalls of up to 65 ms. Its region was the one that failed in six of the seven failed trials at 100 nodes.
  Stopping it at 250 did not make a trial pass; generators and other machines took its place. This is the case that [asking another follower](tickets.md) was built for and never met, and
  we had no machines left to try it again.
- Two series at 250 were thrown away. One began while a region was still loading the graph, and rightly reported 78,000 missing items and links; three trials on the same cluster, once it was loaded, reported none.
  Those three began late and out of step, and were used only to choose machines.

**What blocks 99.9% at 250 nodes.** Even in the best trials p99 was about 70 ms, probably for cold pages that miss in every round. That leaves room for
about one stall. Some machine of the region stalled for about 20 ms or more in 66 of 70 cases (14 trials in five regions), and typically 4 did. Five designs made the room larger (pairing, spacing, tickets, the leader's pace, and same-turn reads),
and two did nothing. Not tried: steadier machines, a second copy in each region to ask when the first is slow, and sending a page's next round's fills before they are asked for.

## A follower and its leader came back together

**How we knew.** `liana verify` kept every promise through the power cut of a tenth, but three generators had seen reads that were 18 s old, in a region that was never cut off. The history showed
where: followers that had lost power with their leader. One served old copies until 4 s after the last restart, and promise 4 allows 5.

- A new follower of a large cluster gave its near replica 2.3 s before it dialled a far one, so that a new cluster does not dial the world. But it took a recovering replica as a last resort after 1.5 s.
  Now it looks further at once if that replica holds anything.
- Far replicas then took turns of 2 s by the follower's own clock, so the first turn could be too short to be of use. We made them count from when the stream went wrong.

On one machine, with 55 nodes and a leader and a follower killed together for 20 s in three regions, stale reads ended after 1.6 to 1.7 s before, and after 0.1 s with that (c906314).

**That fix was wrong for two regions.** An independent check restarted a region together with its nearest neighbour, after 35 s of heavy writes, and got stale reads for **6.2 to 9.0 s**, four times in four. The
older build gave 4.9 s in one run. The nearest far replica was now old too, and had two whole turns: one before the last resort, and one after.

The turns were the fault. They were 2 s long so that one replica could be dialled, watched and taken before the next, but nothing needs the first to be dropped when the second is tried. Now the
search *widens*, by one replica every 0.4 s, and pauses at one that is current (`probes.rs`). Two of those runs then gave 1.2 s and 0.6 s. It costs more dials when the nearest is
of no use: a region that is cut off tries all four others.

**Nor was that enough.** Checked again on six cores, where the surviving leaders' turns took up to 1.5 s, it was still stale for **6.5 s**. Every rule for moving waits for a far replica to be well without a break, and a starved
one probably never was. We had kept tuning how soon a follower moves, and never built the other half of promise 4: that one which has not moved refuses. Now it remembers the first version that each reachable replica offered beyond
its own. After 2.7 s it takes any stream that has it, and after 3.3 s it answers `OVERLOADED` until it has it too (`lag.rs`). That gave 5.0 s, probably because the first offer was late too. So a follower that has just started,
and is far behind, counts from its start. Making those reads wait was the other choice, but they would fill the room for misses that other shards need.

The next check found another way to the same fault, **12.3 s** late. A follower lost a far stream while changing its source, took itself for cut off, and let its old near replica answer misses. It now does
that only when no link to a far replica is up. That run, made once more, was stale for 1.9, 1.0 and 4.8 s after its three heals.

That is little slack, and a region that was cut off while it waited for a snapshot refused too much. [Both were taken up later](serving-stale-data.md), and so was [why the leaders' turns were so long](catching-up.md).

## Timing the power cut of a tenth

`liana verify` gave no failover time for it, so the history (421 MB, not kept here) was read with a throwaway script. That applied `verify`'s own rule
([one_leader.rs](../tools/verify/src/checkers/one_leader.rs)): for each probed shard and surviving follower, the longest pause between two acknowledgments while the fault lasted.
For the run's other two faults it gave `verify`'s own 2.973 and 2.002 s. For this one it gave 2.268 s, the worst of 37 such pairs.

That would have flattered us. Only four pairs paused at all, and each was a follower whose own region's replica had died. Working out [the placement](../core/model/src/cluster/placement.rs) showed
why: the five dead leaders shared no shard, and led 20 of the 200, none of them probed. So we looked at the ordinary clients' writes to those 20. They are too sparse to time a pause, but the first
acknowledgment bounds it. Counted from the time noted for the cut, which may be off by half a second:

| Shard | 124 | 24 | 156 | 118 | 12 |
|---|---|---|---|---|---|
| Acknowledged a write again after | 2.3 s | 2.4 s | 2.4 s | 2.6 s | 2.9 s |

We found no write to the other fifteen in those seconds, so they are not timed. Of 4,837 writes through surviving followers, from a second before the cut to its end, 36 ended in `UNKNOWN` and 6 in `UNAVAILABLE`.

## A slow return from a power cut

With the disks slowed to 10 operations a second, and the power cut to everything, one follower served stale copies for 5.7 s after the
restart. Promise 4 allows 5. Nothing was lost. A trace of Raft's messages in a second run showed two wastes:

- Every replica waited out the lease of a leader that it had never heard of, for a second.
- Slow disks had left the logs unequal. A recovering voter is credited only up to the commit index, so Raft sent it the rest of the log a
  second time, on connections that were still in TCP's slow start.

Both are gone, and the same test gave 1.9 to 3.6 s in two runs, against 2.5 to 5.7. That is a margin, and not a guarantee: a follower whose replica is recovering
cannot tell a slow election from a cut, and goes on serving.

## A fast clock made every region late

With one region's clock 5 minutes ahead, no promise was broken, but almost no render anywhere was on time. Tokens judged a write's age by its
version, so they folded fresh writes into floors, which a read can meet only by a trip to the shard's home. They now judge by each home's own
clock, and in the same test the other regions stayed on time.

## Can these power cuts catch a late sync?

One that does nothing, yes: 864 acknowledged writes were lost. One that merely comes after the acknowledgment was missed at first. Three cuts
with every disk at 10 operations a second caught it. The lost writes were soon overwritten, so it was `FRESH`, `IFVERSION` and convergence that
told, and not the check of promise 1.

## Not fixed

- `liana bench` takes 6 s to give up on a follower whose machine has vanished, and starts late while one is away. That spoiled four trials.
- `liana verify` cannot be told of a fault in a follower that it does not watch.
- `liana verify` times a failover only for the loss of one node or region, so a tenth of the machines had to be [timed by hand](#timing-the-power-cut-of-a-tenth). It probes ten shards by default, which in a large cluster may miss every election.
