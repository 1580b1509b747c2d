# Sending each follower only the changes that it needs

## The problem

Every follower had a stream for every shard, and received every change. With the load on each follower held constant, its changes grew with the cluster: 58 a second with 10 followers in a region, and 446 with 80.

**Clients must route their reads first**, since without routing all followers hold the same items. We divided the ids into 4,096 slots, and gave each slot to a follower by a hash. We rejected routing by shard on paper, because 20 shards do not divide evenly among 2 followers,
and cannot be divided at all among 80. Slots came from the same hash as shards, so a slot lay within one shard or two. Since then, slots have been assigned [according to their leader](../core/model/src/cluster/owners/mod.rs), and have become [Redis Cluster's 16,384](redis-cluster.md).

## The first two designs

- *Streams on demand* (`74315cb`). A follower opens a shard's stream only when a command needs it, and then receives all of that shard's changes.
- *Filters* (until `4735dca`). The leader records each fill in a Bloom filter for that follower, and sends only the changes that pass the filter. Evictions are never recorded, so an eviction cannot race with a fill. A full filter passes everything, which is no worse than the first design. The follower
  keeps a copy of the filter and hands it to a new source, so it keeps its cache through a failover.

We did not build an exact table of which followers hold each item. It would take a tenth of the followers' memory, and followers would have to report their evictions.

The table gives the changes a second at each follower of one region, with clients that route and with the writes of five regions, on an overloaded machine.

| | 10 followers | 80 followers | Growth |
|---|---|---|---|
| Neither | 57.5 | 446.2 | 7.8x |
| Streams on demand | 10.3 | 36.4 | 3.5x |
| Filters | 18.1 | 31.3 | 1.7x |
| Both | 4.9 | 12.5 | 2.6x |

We kept both. Streams on demand help only if there are more shards than followers, and one hot item, or one write with an inverse, opens a whole shard's stream.
Filters work with any number of shards, but every follower still gets three watermarks a second for every shard. With up to 256 shards we keep all streams open, so that no read waits for a stream to open.

**Watermarks had to be sent lazily**, or each filtered change would still have cost a message. A follower gets its watermark with a change that concerns it, before any fill, on the heartbeat tick, or when it says that a client is waiting. If a fill is sent ahead of its watermark, the simulator catches that at seed 4.

**The first cluster of 1,000 nodes failed.** It was ready in 7 s, and then took no writes. On a busy machine it never became ready. A follower without a stream probed all five replicas and kept those connections open, so each of the catalog's replicas had a connection
to every follower. That used about half of the 20,000 file descriptors that the relay of `liana dev` had, before any real work. The likely cause is that the relay ran out of descriptors, though we did not observe that. So we made a follower in a large cluster try one far replica at a time ([which we later changed](real-machines.md#a-follower-and-its-leader-came-back-together)), and close its
idle connections to other regions. An idle follower went from 5 connections to 1, and the cluster took its load.

## The third design: subscriptions

A growth of 2.6 times was far from our target of 1.2, and the runs had been too short to show the worst of it. With 30 followers in each region and 22,000 renders a second, a follower's own share is about 20 changes a second. After half a minute it received 62. With
80 followers, where its share is the same, it received 211. There were three causes.

- **Every page is hot once.** A page enters the workload as the most popular, and then fades. For that half second, clients spread its reads over all followers, and each follower then received its changes for ever.
- **A Bloom filter cannot forget an item**, and a filter of bounded size is full anyway once a cache holds a few million entries.
- **The leader tested every change against every follower's filter**, twice. The cost was still quadratic, and had only moved to the leader.

We removed each cause.

- *Clients spread a hot id only over as many followers as it needs*: one more follower for each half of a follower's fair share of reads. Those followers are the owners of a fixed series of slots, so that all clients pick the same ones. On the same cluster, with the server changes below, the old rule gave 99
  changes a second. The new rule gave 34 straight afterwards, while followers were still dropping the entries that the old rule had spread.
- *Subscriptions replace filters.* With routing, a follower holds much of a few slots, and an occasional hot item from the other slots. So the leader records up to 32 items of a slot exactly, and beyond that subscribes the follower to the whole slot. A whole slot's owner also receives changes to items that it
  has not cached, but that is one delivery for each write, in a cluster of any size. The leader indexes its followers by slot, so a change involves only the followers that may hold the item.
- *A follower unsubscribes from what it no longer serves.* A change is wasted if its entry is gone or unread. A follower gives up a subscription that has had two wasted changes in a row for each fill that created it, over a second or more. The follower only asks to unsubscribe, and drops the entries when the
  leader confirms that on the stream, so unsubscribing cannot race with a fill. With the old clients, this took 211 down to 99, though the new clients had warmed that cluster.

We rejected one option on paper, which was to rebuild the filters from the cache now and then. Entries move while the cache is scanned, and an entry that the scan missed would stay stale for ever. Nor would a rebuild drop an item that is no longer hot but is still cached.

| Changes a second at a follower | 50 followers | 400 followers | Growth |
|---|---|---|---|
| Subscriptions, after 14 s of warming, at 100 renders a second each | 9.5, 11.2 | 14.2, 14.7 | 1.4x |
| Subscriptions, with full caches, at 60 | 7.8, 7.1, 7.9 | 9.5, 8.8, 8.5 | 1.13x |

The first row makes the growth look too large. The small cluster's followers own eight times as many slots, so they had not yet subscribed to their slots as a whole. A cache of real size would do so at once.

Subscriptions are worse than filters in one case. If clients do not route, every follower soon subscribes to every whole slot, and then receives every change. Filters ended in the same state, but later.

A story found that a follower's own audits counted as fills, and kept alive a subscription to a slot that nobody read. The simulator catches four planted defects in this mechanism (`unsubscribed-stays-cached`, `dropped-slot-stays-cached`, `dropped-item-unsubscribes-slot`, `subscription-not-recorded`), each within two seeds.

## Moving only one follower's slots

To save packets, we [pair each follower with one leader](real-machines.md), by giving it only slots of that leader's shards. At first we assigned all slots afresh for each cluster config, each to the follower with the highest hash that still had room. We guessed that this would move
few slots when a follower came or went. Its test agreed, but that test's cluster had a single shard, so no slot preferred any follower. With the usual four shards for each leader, far more moved. A *share* here is one follower's worth of slots.

| Leaders, followers | Shares moved by an addition | By a removal |
|---|---|---|
| 1, 3 | 1.0 to 1.2 | 1.0 |
| 3, 12 | 1.9 to 6.9 | 4.8 to 7.0 |
| 10, 40 | 2.9 to 22 | 14 to 17 |
| 8, 80 | 2.7 to 26 | 18 to 22 |

Each time the number of followers crossed a multiple of the number of leaders, some followers changed leaders, and kept none of their slots. No rule can give minimal moves, equal shares and one leader for each follower all at once, because a new follower that takes slots equally from everyone has slots of every leader. We weighed three rules on paper.

- *Rendezvous hashing within each leader's group of followers.* The moves are minimal, but a lost follower's load falls wholly on its group. In a group of two, the other follower's load doubles.
- *Replay the additions in order of id, and hash the removed followers' slots over the rest.* The moves are minimal, and nothing new is stored. But a replacement cannot take back its predecessor's slots, so each replacement scatters some slots for ever.
- *Store every slot's owner in the cluster config.* Moving shards would then need rules for the owners too.

Now the cluster config records the order in which followers came and went, and that history is replayed over the first assignment. **The only slots that move are those of the follower that joins or leaves**, and the tests check that at every step. A leaving follower's slots go evenly to all the rest. A new follower takes slots from its own leader's followers, until
they have a quarter less than the others, so adding a follower never raises another's load. Starting from 10 leaders and 40 followers:

| Followers changed one at a time | Largest share, against an even one | Slots on their owner's one leader |
|---|---|---|
| Growing to 80 | 1.22 at worst, and 1.02 at the end | 100% |
| Then back to 40, chosen at random | 1.02 | 64% |
| 80 replacements, each removed first | 1.03 | 100% |
| The same, each added first | 1.01 | 94% |

So shrinking a region by a lot spoils the pairing, until followers are added again. Moving shards between leaders still assigns the slots afresh, which moves more of them.

## Why 400 followers could not serve 60,000 renders a second

Ten followers serve 400,000 renders a second on 12 cores. A profile of 150 followers showed 70% of all time in the kernel, with a quarter in `send`. With ten followers, each packet carries dozens of reads. With 80 in a region, a render is seven packets of one or two reads, and each packet wakes
a sleeping process whose memory has left the processor's caches. The relay of `liana dev` then handles each miss twice more. So the servers, the relay and the load generator saturated the machine.

| 400 followers, 20 leaders, 60,000 renders/s | On time | Servers' cores | Relay and load generator | Connections at a leader |
|---|---|---|---|---|
| Before | 89% | 17.3 | 8.3 | 419 |
| Subscriptions, and no idle connections to other regions | 89% | 16.9 | 7.8 | 99 |
| And clients batch their reads for 8 ms | 100% | 12.5 | 6.1 | 99 |
| Before, with 4,096 shards | 43% | 18.2 | 6.6 | 99 |
| After, with 4,096 shards | 100% | 15.4 | 6.4 | 99 |

Each row is one run. The later rows had warmer caches (95% and 92% hits against 89%), so they overstate the gain a little. At 20,000 renders a second, with 81% and 84% hits, the servers went from 14.0 cores to 9.3. At 200,000 the machine is saturated again, at 83 µs a render.

- **Batching in the client gave the gain.** A client holds its reads for 0.1 ms for each follower in the region. Up to 80 followers, that keeps packets as full in a large region as in a small one. It costs latency: with 80 followers the median render takes 24 ms, against 6.
- **Connections to other regions** were a quadratic cost that nobody had noticed. With up to 256 shards, every follower kept a connection to every leader of every region, and pinged it. Now that happens only in a cluster of up to 50 nodes.
- **Streams that were opened for writes stayed open too long.** A write with an inverse opens the other shard's stream, which then stayed open for five minutes. A stream that has brought no fill now closes after 5 s. With 4,096 shards, watermarks fell from 1,217 a second to 212.
- **Spacing the iterations of a node that writes to many connections did not help.** We tried 0.2 ms for each connection at followers and 0.1 ms at leaders, up to 3 ms. With 12 busy followers and 10 leaders, a render took 88 and 87 µs without that, and 84 and 91 with it. At 250 nodes it made no difference either.
  The clients' batches already bring the misses together.

Closing streams sooner exposed a weakness. In a region that was partitioned from the rest, a follower that reopened a shard's stream waited 2.5 s for a current replica, and the client's connection waited with it. At 1,000 nodes, 94.8% of all renders were on time, and 81% in the worst 5 s. The catalog's stream is always open. So
if that stream is silent and no connection to another region is up, the follower now concludes that it is partitioned, and does not wait. That gave 99.7% and 95%. A run before all these changes had been 99.995% on time, and we did not find why the remaining renders were late.
With tickets, and other changes made meanwhile, two runs gave 99.96% and 99.95%. In the first of those, nearly all the late renders came in the seconds of an election or of a partition's healing.

## CPU for a render, from 50 followers to 400

On an idle machine, the CPU for a render rose by 26%, from 494 µs to 622. But the small cluster has the machine to itself, while the large one shares the processor's caches and cores among 440 processes. So we ran eight small clusters at once. The two sizes were then 7% apart, at 423 and 453 µs.
By that time we had also paired each follower with one leader, and that comparison does not separate the two effects. A repeat on a machine whose host was short of CPU gave 567 for one small cluster, 644 for eight, and 593 for the large one. But the large one was only 84% to 89%
on time there, and late renders share packets, which makes them cheaper.

We measured again with pairing, on 20 cores. The large cluster took 412 to 452 µs whatever else was running. The small one took 658 and 561 while builds ran beside it, and 312 and 361 on quieter cores, and eight at once took about 420. So with the same code, the cost falls by a quarter, rises by a quarter or stays flat, depending on what runs beside the small cluster.
A follower wakes about 450 times a second at either size, and a third of its time goes to the context switches themselves. The leaders' heartbeats do grow, but they cause only 27 of those wake-ups against 3, so we changed nothing for them. One machine cannot settle this question, because the large cluster's nodes can never have it to themselves.

The changes that a follower receives differ by 10% to 24% between the two sizes. Part of that is due to the graph: the small cluster's graph has too few items for a follower to subscribe to a whole slot. Given the large graph
(`USERS=16000`), each of the 50 followers received 8.3, 7.8 and 8.2 changes a second, though that is within the noise. The rest is probably due to hot items, which more followers must share, but we did not measure that. Clients could spread a hot item later, at the cost of uneven load, and we did not try it.

What still grows with the cluster is small. A follower receives each leader's heartbeat and, with up to 256 shards, every shard's watermark (85 a second in the small cluster, and 540 in the large one).
A leader connects to its region's followers and leaders, and to the other replicas of its shards, which is 119 of 440 nodes. Inverse writes go by way of a replica in the sender's own region, so they add no connection outside that region.

## Shards without a primary

On an overloaded machine, clusters of 420 nodes and 4,096 shards had gone without primaries for 30 s. Their leaders needed two cores even when idle, since every shard committed three times a second. When we confined the whole cluster to one core, over eight shards in ten had lost their primary
after 13 s. When we gave the cores back, every shard had a primary again within 5 s, three times out of three. So the cause was CPU starvation, and the failure does not sustain itself. The fix is for idle shards to stop committing. Watermarks depended on those commits, so we [did that only later](idle-shards.md).
