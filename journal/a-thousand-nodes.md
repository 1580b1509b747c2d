# A thousand nodes

[Version 1](real-machines.md) lost 68% of its rate for each core at 250 nodes, and never ran 1,000. Since then we had added hedging, a second copy, and cheap idle shards. This entry tells how we measured again,
what we tried, and how the largest cluster failed. [The figures](before-cells-at-scale.md) have an entry of their own. The failure was fixed later, and [1,000 nodes then survived](cells-on-real-machines.md).

## Changes to the measurement

- **The graph is four times the caches**, so followers miss 17% of reads instead of 4%, and leaders use two thirds of the CPU. So two nodes in five are now leaders.
- **`liana bench run` fails on a read that is over 5 s stale.** Before, that only kept a trial from passing.
- **The load generators' stalls are counted apart**, by a rule that we fixed first. It drops whole seconds with their timely renders too, so that it cannot pick out the late ones.
- **Each machine records its stalls.** We began with a probe that sleeps. At 25 nodes, a whole region then stopped for half a second at a time while no probe saw anything, and the followers' slow logs had no matching entries.
  The machines' counters of TCP timeouts rose in those regions, so the network had stalled. This may also explain version 1's unexplained late seconds. We now record the timeouts too.

## The tunnels are the limit

We rehearsed with one region of the largest size, 80 leaders and 120 followers. Rates are in renders a second for each node.

| Servers | Load generators | Result |
|---|---|---|
| 25 machines of 8 cores | 5 of 8 cores, with four threads each | 29% on time at 1,000. Liana used a seventh of the cores, but each machine's one tunnel thread was 85% to 96% busy. |
| The same | The same, with one thread each | 99.998% at 400, and 60% at 800 |
| 50 of 4 cores | 24 of 2 cores | 85% at 1,000, and 59% at 2,000. The best load generators had 100% and the worst almost none, so their own machines were the limit. |

A client that sends to 120 followers every 8 ms makes 15,000 packets a second at any rate, and gets 27,000 back, because a ticket's answer follows in a packet of its own. We built two ways to ease that (504131ce), and kept neither.

| Option | Result |
|---|---|
| A follower holds a connection's replies for up to 4 ms, until its tickets have their answers | 10% fewer packets, but 13% to 24% more CPU at followers. At 2,000, 57% were on time against 59%. |
| The client sends to its followers in turn, instead of to all at once | No clear change: 99.98% and 99.97% on time, against 99.95% and 88.8%. The last figure was one load generator whose host took a fifth of its time. |
| The client gathers reads for 12 ms instead of 8 | It helps a load generator on a slow machine, but adds 11 ms to every render. |

Our first trial of the second option ran the old binary by mistake. It showed the noise instead: two identical trials gave 87% and 90%.

We rejected TAO's remedy on paper, which is several small tiers of followers in a region, with each client using one. A tier's cache would be a small part of the graph, and its many misses would go to all 80 leaders. That only moves the packets to the next hop.

**Machines of one core did worse than shared ones.** At 50 nodes, the leaders' machines were 80% busy at any load, of which Liana took under half, and their hosts then throttled them. So all sizes ran on machines of several cores, where the tunnel can use
whichever core is idle. For 1,000 nodes we took eight cores, knowing that their tunnels would carry a fifth of the load. Machines took about two seconds each to start, and were paid for meanwhile, so 370 smaller ones would have used up most of the budget before the first render.

## The first collapse: unhealthy shards stayed active

Thirty machines began to load the graph, and within seconds some tunnels were saturated. About sixty shards lost their primaries. **They did not get them back when the load stopped.** One of their leaders had 973 connections, and its machine handled 91,000 packets a second with no client left.

A follower activates a shard when a command needs it, and the inverses of a bulk load activate nearly all. While no replica of an active shard is current, the follower asks every replica in every region. It deactivated an idle shard only on
receiving a watermark from a healthy stream, so that an outage would not cost it its cache. So an unhealthy shard stayed active for ever, at all 600 followers, and their heartbeats alone kept it unhealthy. Restarting the followers healed the shards within half a minute.

A shard that has brought no fill has nothing in the cache to protect, so it is now deactivated whatever its health (349c5f8b). A story in `subscriptions.rs` fails without the fix. We loaded again with fewer machines, so the fix has not met the same load on real ones.

## The second collapse: a failover connects everyone to everyone

With that fix, we cut off Virginia under load. The other four regions collapsed within three seconds, and stayed so until the load stopped, four minutes later. We looked at one machine meanwhile:

| | Before | During |
|---|---|---|
| Connections of a follower | 80, by design | 330 to 344 |
| Connections of a leader | about 200, by design | 681 to 720 |
| Packets a second | about 48,000, on the median machine | 107,000 |
| Shards that a follower read from another region | 0 | 75 to 81 |
| CPU of a follower | under a tenth of a core, on average | over half, if the machine's five busiest nodes were its five followers |

Three rules, each harmless in a small cluster, combine into a metastable failure:

1. **A follower has streams for far more shards than it owns.** It owns 13, but hedged reads, ejected followers and hot ids scatter over all followers, and one fill keeps a stream open for five minutes.
2. **While no replica is current, the follower asks all of them.** That is so during every election. So when a region's primaries fail together, each follower connects to most leaders of the other regions.
3. **Nothing backs off.** A connection costs about 20 packets a second in pings and heartbeats. If those are delayed by 2 s it is closed, and is dialled again 100 ms later. Raft's messages share the same queues, so more shards lose their primaries, and rule 2 applies to them too.

The tunnels made this happen at a low packet rate, but the cost of a failover grows with followers times leaders on any network. The simulator could not have found it, since its clusters are small and its network has no limit on packets.
An earlier run of 1,000 nodes on one machine had only 25 leaders.

## What we would try next

We had no machines left to test a fix, and each of these touches promise 4 or 7, so we built none of them.

- **Let the region's own replica say where to look.** It knows from Raft whether the shard merely has no primary, in which case no other replica is current either. A follower would then ask other regions only if its own replicas are silent or cut off.
  This changes rule 2 at its root, and we would try it first.
- **Give each follower a budget of connections to other regions**, with the shards that it owns first, and redial with exponential backoff.
- **Substitute for a slow follower among its neighbours**, which already stream from the same leaders, instead of among all followers.
- **Spread the catalog.** Every follower streams from its ten replicas, and those machines were the first to fall behind and the last to recover.

Before renting machines again, give the simulator a limit on each machine's packets and a cluster with many leaders, and reproduce the collapse there.
