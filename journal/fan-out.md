# Which changes a follower hears

**Problem.** Every follower had a stream for every shard, and heard every change. With the load on each follower held
still, its changes rose with the cluster: 58 a second with 10 followers in a region, and 446 with 80.

**Routing comes first**, since without it all followers hold the same items. Ids fall into 4,096 slots, and each slot goes to
a follower by a hash (and since then, [by its leader](../core/model/src/cluster/owners/mod.rs)). Routing by shard was rejected on paper: 20 shards do not divide evenly among 2 followers,
or at all among 80. Slots are cut from the same hash as shards, so a slot lies within one shard or two. (Since then, they have become [Redis Cluster's 16,384](redis-cluster.md).)

## The first two designs

- *Slices* (`74315cb`). A follower opens a shard's stream when a command needs it, and hears all of that shard.
- *Filters* (until `4735dca`). The leader notes each fill in a Bloom filter for that follower, and sends only changes that pass it. Evictions
  are never noted, so none can race with a fill. A full filter passes everything, which is merely slices again. The follower
  keeps the same filter and hands it to a new source, so a failover keeps the cache.

An exact table of holders was not built: it takes a tenth of the followers' memory, and needs notices of eviction.

Changes a second at each follower of one region, with routing clients and the writes of five regions, on an overloaded machine:

| | 10 followers | 80 followers | Growth |
|---|---|---|---|
| Neither | 57.5 | 446.2 | 7.8x |
| Slices | 10.3 | 36.4 | 3.5x |
| Filters | 18.1 | 31.3 | 1.7x |
| Both | 4.9 | 12.5 | 2.6x |

Both were kept. Slices need more shards than followers, and one hot item or one write with an inverse opens a whole shard.
Filters work with any number of shards, but leave three watermarks a second for every shard at every follower. Up to 256 shards
all streams stay open, so that no read waits for one.

**Watermarks had to become lazy**, or each filtered change would still have cost a message. A follower gets its watermark with
a change that concerns it, before any fill, on the beat, or when it says that a client is waiting. The simulator catches a
fill that is sent ahead of it at seed 4.

**What failed at 1,000 nodes.** The first cluster was ready in 7 s, and then took no writes. On a busy machine it never became
ready. A follower without a stream probed all five replicas, and kept the links, so each of the catalog's replicas had a link
to every follower. That is about half of the 20,000 descriptors that `liana dev`'s relay had, before any real work; running
out is the likely cause, though it was not observed. So a large cluster's follower was made to try one far replica at a time ([now its search widens](real-machines.md#a-follower-and-its-leader-came-back-together)), and to close
idle far links. An idle follower went from 5 links to 1, and the cluster took its load.

## The third design: subscriptions

A growth of 2.6 was far from the aim of 1.2, and the runs had been too short to show the worst of it. With 30 followers in each
region and 22,000 renders a second, a follower's own share is about 20 changes a second. It got 62 after half a minute, and with
80 followers, where the share is the same, 211. There were three causes.

- **Every page is hot once.** A page enters the workload at the top, and then fades. For that half second clients spread it to
  all followers, and each then heard of it for good.
- **A Bloom filter cannot forget**, and one of bounded size is full anyway once a cache holds a few million entries.
- **The leader tested every change against every follower's filter**, twice. That is the same square, moved to the leader.

So each was removed.

- *Clients spread an id only as far as it needs*: one more follower for each half of a follower's share. They are the owners of
  a fixed series of slots, so that all clients pick the same ones. On the same cluster, with the server below, the old rule gave 99
  changes a second, and the new one 34 straight afterwards, while the old one's copies were still being given up.
- *Subscriptions replace filters.* A routed follower holds much of a few slots, and the odd hot item of the others. So the leader names
  up to 32 items of a slot exactly, and beyond that notes the whole slot. A whole slot costs its owner the changes to items that it
  has not cached, but that is one delivery for each write, at any size. The leader indexes followers by slot, so a change
  touches only those who may hold it.
- *A follower gives up what it no longer serves*: a subscription that has had two wasted changes in a row for each fill that made it,
  over a second or more. A change is wasted if its entry is gone or unread. The follower only asks, and drops the entries when the
  leader says so on the stream, so a release cannot race with a fill. With the old clients, 211 fell to 99, though that cluster had been warmed by the new ones.

Rejected on paper: rebuilding the filters from the cache now and then. Entries move while it is walked, and one that is missed
would stay stale for ever. Nor would it drop an item that has cooled but is still cached.

| Changes a second at a follower | 50 followers | 400 followers | Growth |
|---|---|---|---|
| Subscriptions, after 14 s of warming, at 100 renders a second each | 9.5, 11.2 | 14.2, 14.7 | 1.4x |
| Subscriptions, with full caches, at 60 | 7.8, 7.1, 7.9 | 9.5, 8.8, 8.5 | 1.13x |

The first row was unfair in the other direction. The small cluster's followers own eight times as many slots, so theirs had not yet
become whole, as those of any cache of real size would at once.

Subscriptions are worse than filters in one case. Clients that do not route soon make every slot whole, and then every follower hears
everything. Filters came to the same, but later.

A story found that the follower's own audits counted as fills, and kept alive a slot that nobody read. The simulator catches four
planted defects here (`unsubscribed-stays-cached`, `kept-slot`, `unlisted-holder`, `subscription-not-recorded`), each within two seeds.

## Moving only one follower's share

Pairing followers with leaders first dealt all slots afresh for each shape, by the highest hash with room. The guess was that this moved
little. Its test agreed, but that cluster had a single shard, so no slot preferred any follower. With the usual four shards for each leader:

| Leaders, followers | Shares moved by an addition | By a removal |
|---|---|---|
| 1, 3 | 1.0 to 1.2 | 1.0 |
| 3, 12 | 1.9 to 6.9 | 4.8 to 7.0 |
| 10, 40 | 2.9 to 22 | 14 to 17 |
| 8, 80 | 2.7 to 26 | 18 to 22 |

Each time the numbers crossed a multiple, followers changed leaders, and took none of their slots along. No rule can give exact moves, equal
shares and one leader for each follower all at once: a newcomer that takes equally from everyone has every leader. Three were weighed on paper.

- *Rendezvous within each leader's group.* Exact, but a loss falls wholly on the group, and of two followers the other's load doubles.
- *Play the additions in order of id, and hash the removed followers' slots over the rest.* Exact, with nothing new to store. But a replacement
  cannot take back what its predecessor had, so each one scatters some slots for good.
- *Store every slot's owner in the shape.* Then moving shards needs rules for it too.

Now the shape keeps the order in which followers came and went, and that is played over the first deal. **No slot moves but the newcomer's or the
leaver's**, which the tests check at every step. A leaver's go evenly to all the rest. A newcomer takes from its own leader's followers, until
they have a quarter less than the others; so nobody's load ever rises. From 10 leaders and 40 followers:

| One at a time | Largest share, against an even one | Slots on their owner's one leader |
|---|---|---|
| Growing to 80 | 1.22 at worst, and 1.02 at the end | 100% |
| Then back to 40, chosen at random | 1.02 | 64% |
| 80 replacements, each removed first | 1.03 | 100% |
| The same, each added first | 1.01 | 94% |

So shrinking far costs the pairing, until followers are added again. Moving shards between leaders still deals afresh, which moves more.

## Why 400 followers could not serve 60,000 renders a second

Ten followers serve 400,000 on 12 cores. A profile of 150 followers put 70% of all time in the kernel, with a quarter in `send`.
Ten followers get dozens of reads in each packet. Among 80, a render is seven packets of one or two reads, each of which wakes
a sleeping process whose memory has left the processor's caches. The relay of `liana dev` then handles each miss twice more. So
servers, relay and generator filled the machine.

| 400 followers, 20 leaders, 60,000 renders/s | On time | Servers' cores | Relay and generator | Links at a leader |
|---|---|---|---|---|
| Before | 89% | 17.3 | 8.3 | 419 |
| Subscriptions, and no far links | 89% | 16.9 | 7.8 | 99 |
| And clients gather reads for 8 ms | 100% | 12.5 | 6.1 | 99 |
| Before, with 4,096 shards | 43% | 18.2 | 6.6 | 99 |
| After, with 4,096 shards | 100% | 15.4 | 6.4 | 99 |

Each is one run, and the later rows had warmer caches (95% and 92% hits against 89%), so they flatter the gain a little. At
20,000 renders a second, with 81% and 84% hits, the servers went from 14.0 cores to 9.3. At 200,000 the machine is full again,
at 83 µs a render.

- **Gathering** is what paid. A client holds its reads for 0.1 ms for each follower, which keeps packets as full in a large region
  as in a small one, up to 80 followers. It costs latency: at 80 the median render takes 24 ms, against 6.
- **Far links** were a square that nobody had seen. Up to 256 shards, every follower kept a link to every leader of every region,
  and pinged it. Now only a cluster of up to 50 nodes does.
- **Streams for writes.** A write with an inverse opens the other shard's stream, which stayed for five minutes. One that has
  brought no fill now closes after 5 s. With 4,096 shards, watermarks fell from 1,217 a second to 212.
- **Failed: longer turns for a node that writes to many links** (0.2 ms a link at followers, 0.1 ms at leaders, up to 3 ms). With 12
  busy followers and 10 leaders, a render took 88 and 87 µs without, and 84 and 91 with. At 250 nodes it made no difference either.
  The clients' batches already bring the misses together.

Closing streams sooner exposed a weakness. In a region that was cut off, a shard that woke waited 2.5 s for a current replica, and
held up its connection. At 1,000 nodes 94.8% of all renders were on time, and 81% in the worst 5 s. The catalog's stream is always open, so
the follower now takes its silence, with no far link up, to mean a cut, and does not wait. That gave 99.7% and 95%. A run before all these changes had 99.995%, and why the rest are late was not found.
With replies out of order, and other changes made meanwhile, it is 99.96% and 99.95%. In the first of those, nearly all the late ones came in the seconds of an election or a heal.

## CPU for a render, from 50 followers to 400

On an idle machine it rose by 26%, from 494 µs to 622. But the small cluster has the machine to itself, and the large one shares its
caches and cores among 440 processes. So the small one was run eight times at once. Then the two were 7% apart, at 423 and 453 µs.
By then each follower's slots had also been put on one leader, which that comparison does not separate out. A repeat on a machine whose
host was short of CPU gave 567 for one small cluster, 644 for eight, and 593 for the large one; but the large one was only 84% to 89%
on time there, and late renders share packets.

Measured again with pairing, on 20 cores, the large cluster took 412 to 452 µs whatever else ran. The small one took 658 and 561 beside builds, and 312 and 361 on
quieter cores; eight at once took about 420. So the same code falls by a quarter, rises by a quarter or is flat, according to the small cluster's
neighbours. A follower wakes about 450 times a second at either size, and a third of its time is the switch itself. What does grow, the leaders' beats, is 27 of
those wake-ups against 3, so nothing was changed for it. One machine cannot settle this: the large cluster can never have it to itself.

Changes at a follower are 10% to 24% apart. Part of that is the graph: the small one has too few items for a slot to become whole. Given the large graph
(`USERS=16000`), the 50 heard 8.3, 7.8 and 8.2 a second, though that is within the noise. The rest is probably hot items, which more followers must share; that was
not measured. Spreading them later would trade it for uneven load, and was not tried.

What still grows is small: a follower hears each leader's beat, and up to 256 shards, every shard's watermark (85 a second, and 540).
A leader links to its region's followers and leaders, and to the other replicas of its shards: 119 of 440 nodes. Mirrors go by way of
a replica in the sender's own region, so they add no link outside it.

## Shards without a leader

Clusters of 420 nodes and 4,096 shards had been leaderless for 30 s on an overloaded machine. Their leaders need two cores when idle,
since every shard commits three times a second. With the whole cluster confined to one core, over eight shards in ten had lost their leader
after 13 s. Given its cores back, it had them all again within 5 s, three times of three. So it was starvation, and it does not feed on
itself. Shards that stop committing when idle would fix it, but watermarks rest on those commits, and that was [done only later](idle-shards.md).
