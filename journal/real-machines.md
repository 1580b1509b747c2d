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
slots to followers, by the highest hash that has room ([owners](../crates/graph/src/owners/mod.rs)). Cutting the sorted slots into equal runs
is simpler, but a new follower would move half of them. Fixed groups are uneven unless the numbers divide. A leader now sent 340 packets a
second to each of four followers, and about 10 to each other one.

**Spacing** ([spacing.rs](../crates/node/src/spacing.rs)) is a quarter of the round trip, and lets a burst of four through, so that a lone write need
not wait. Under load, writes are slower by some tens of milliseconds. A lone one has since measured 2 to 4 ms slower too, which may be this.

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

## A slow return from a power cut

With the disks slowed to 10 operations a second, and the power cut to everything, one follower served stale copies for 5.7 s after the
restart. Promise 4 allows 5. Nothing was lost. A trace of Raft's messages in a second run showed two wastes:

- Every replica waited out the lease of a leader that it had never heard of, for a second.
- Slow disks had left the logs unequal. A voter in doubt is credited only up to the commit index, so Raft sent it the rest of the log a
  second time, on connections that were still in TCP's slow start.

Both are gone, and the same test gave 1.9 to 3.6 s in two runs, against 2.5 to 5.7. That is a margin, and not a guarantee: a follower whose replica is in doubt
cannot tell a slow election from a cut, and goes on serving.

## A fast clock made every region late

With one region's clock 5 minutes ahead, no promise was broken, but almost no render anywhere was on time. Tokens judged a write's age by its
version, so they folded fresh writes into floors, which a read can meet only by a trip to the shard's home. They now judge by each home's own
clock, and in the same test the other regions stayed on time.

## Can these power cuts catch a late sync?

One that does nothing, yes: 864 acknowledged writes were lost. One that merely comes after the acknowledgment was missed at first. Three cuts
with every disk at 10 operations a second caught it. The lost writes were soon overwritten, so it was `FRESH`, `IFVERSION` and convergence that
told, and not the check of promise 1.

## Not mended

- `liana bench` takes 6 s to give up on a follower whose machine has vanished, and starts late while one is away. That spoiled four trials.
- `liana verify` times a failover only for the loss of one node or region, so not for a tenth of the machines.
