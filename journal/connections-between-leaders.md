# Connections between leaders

On [real machines](a-thousand-nodes.md) the limit was packets. With 1,000 processes behind the switch of `testing/defects/scale`, a leader had 519 connections, and exchanged about 4,700 packets a second with other leaders while
the cluster was idle. An idle connection costs about ten, in pings and their acknowledgments. Our targets at that size were 80 connections, also under load, and 900 packets.

## What connected every leader to every other

We expected two causes, and found four. Closing idle connections removes only the first.

| Cause | Remedy |
|---|---|
| After a start, each primary [asks every leader](cursor-inquiries.md) about its cursors, and nothing closed those connections. | A connection closes after five idle seconds. |
| An inverse goes to a replica of any shard in the region. After a refusal it tries the other regions' replicas. | It is relayed over connections that exist anyway. |
| Before a write with an inverse, the primary checked the disk space of the other shard's five voters, and dialled each to learn it. | The leaders pass on which disks are nearly full. A primary dials only if one of those voters is among them. |
| After a failover, each new primary's inquiry dialled all leaders at once, and the lost ones for as long as they were away. | An inquiry that nothing waits for dials one leader in a tick. |

The probes between all pairs of shards had already gone with format 11. What is left of them is one probe of each shard after a recovery of the catalog.

## Routes for inverses

We compared these on paper, for five regions of 80 leaders. A leader there has 14 neighbours, which cost about 37 packets a second each, and 12 followers.

| Option | Connections in the region | Verdict |
|---|---|---|
| Dial on demand, and close when idle | 79 under any real load | It misses the target, and the first write after a pause waits for a dial. |
| Deliver only to the copy on a leader of the same parity | 40 | No extra hop, but it needs two copies, grows with the region, and its pings alone take the rest of the 900. |
| Pass from neighbour to neighbour | 2 | Neighbours form a ring, so that takes 20 hops on average. |
| **A grid: a row and a column** | 16 | One extra hop inside the region, for about two deliveries in three. |

The grid was first a square of its own. It is now the [cells](cells.md) and their counterparts, whose connections exist anyway. Its cost is 7 + n/8 connections for n leaders in a region, which is the square root's at 64, and meets the target up to about 380.

**The origin chooses the whole route.** A relay then needs no table, configs that disagree cannot make a loop, and another attempt can avoid a bad relay. The outcome goes back by the same route, since a route that the far end chose might
pass the very relay that the origin has avoided. Relaying is done by the workers, and not by the network thread, so that a graceful stop counts the relayed deliveries and waits for their outcomes.

**The price** is that a leader which hangs now also delays the deliveries that it relays, by the outbox's 1.2 s, until its connections are closed after 2 s. Only deliveries and their outcomes may be relayed. Raft's messages never are, so the fence sees each of them on its sender's own connection.

## Closing a connection must not hide evidence

Restarted voters wait only for the cursors of the leaders that are in reach. If the catalog had confirmed the config, and a quiet connection then closed, they would go on without a witness that was running.
So voters that may need unanimity keep a connection to every leader until they have gone on.

We first meant to let only the end that dialled close a connection, which needs no message. But the other end's need would then still be interrupted once, at any moment. So an end that needs a quiet connection says `KeepOpen`.
Format 10 has no such message, and its leaders close nothing.

We did not make redials back off in general, as we had planned. The fence gives an incumbent 800 ms to dial again, and voters give every leader 2 s to connect. Only the inquiry's dials grew with the cluster, and those now take turns.
So with 400 leaders, an inquiry that nothing waits for takes up to 40 s instead of one.

## The catalog

Each follower streamed the link types from its region's two replicas, which thus had 120 connections each. The stream also tells a follower that its region is cut off.

| Option | Verdict |
|---|---|
| A learner of the catalog in each cell | Its primary would have 50 neighbours, and twice the budget of packets. |
| A leader of the follower's cell carries its connection | The replica still answers every follower. A carrier's stop would fail the writes on that connection, and its buffers would hide the follower's congestion. |
| A leader mirrors the replica, and serves the stream | It must imitate seals, fallbacks and histories, in a second implementation. |
| **The stream rests while a mark arrives unchanged** | Chosen. Every fault stops or changes the mark, and the follower then does exactly what it did before. |

A follower at rest notices that its region is cut off about 1.5 s later than one with a stream. A story showed a second gap: the woken catalog opened its stream only by falling back, which counted as a sign of life for another 1.5 s.
Each definition of a type makes all of a region's followers connect to the catalog for ten seconds.

## Configs

Each step of a move sent every node the whole config, at least once. A leader now keeps its last four, and sends the difference between the encoded texts. We chose that over a difference of fields, so that no new field can be forgotten.
A hash of the result shows a wrong base, and the receiver then asks for the whole. In the unit test, changes to four of 1,600 shards take under 1 kB of a config of over 200 kB. The catalog's log still holds whole configs, and every node still parses one at each step.

## Results

`make measure-packets`, once for each size, beside compilers on 32 cores. Each cell has two windows of five seconds. The load is 100 renders a second for each node. "Before" is 981f50d0, and "after" also has the followers' [cells](cells.md),
which account for the followers' share of the connections. Packets are those of a leader with other leaders, in a second.

| Nodes | 25 | 100 | 250 |
|---|---|---|---|
| Connections of a leader, idle: before | 12, 12 | 51, 51 | 129, 129 |
| After | 12, 12 | 31, 31 | 30, 30 |
| Under load: before | 12, 12 | 51, 51 | 129, 129 |
| After, and the most of any leader | 12, 12 (12) | 31, 31 (31) | 42, 45 (50) |
| Packets, idle: before | 332, 343 | 693, 691 | 1,337, 1,329 |
| After | 332, 346 | 491, 494 | 525, 519 |
| Under load: before | 944, 945 | 1,403, 1,335 | 2,138, 2,169 |
| After | 995, 1,040 | 1,233, 1,232 | 1,403, 1,328 |
| Dials of all nodes with a region cut off: before | 78, 80 | 527, 569 | 1,603, 1,780 |
| After | 77, 77 | 538, 580 | 1,517, 1,610 |

At 25 nodes nothing was to be gained, and the figures under load were worse. Each run used its own build as the load generator, and the clients exchanged 30% more packets in the second, so the loads were not quite the same.

We did not run 1,000 nodes. A leader there has seven more counterparts than at 250, so we expect about 40 connections and 620 packets when it is idle.

**Under load, the followers' connections still grow with the region.** A write opens a stream of its inverse's shard, which is usually in another cell. At 250 nodes a leader was connected to most of its region's 30 followers, so at 1,000 it will miss the target of 80.
The catalog's primary also holds the connections of the controller's survey, which came after these runs.
**The dials during a region's loss barely fell**, and we have not counted whose they are.

In the simulator, a leader has 11 connections to other leaders in a cluster of 27, and 17 in one of 108, idle or not. `a_leaders_connections_and_messages_do_not_grow_with_the_cluster` holds it to that, and fails if idle connections stay or deliveries go directly.

## Thousands of idle shards: no gain

One leader with 4,096 idle shards uses 13% to 17% of a core. The profile is flat: no function has 5%, and the time goes to about ten passes over all replicas in each tick, each of which misses the CPU's cache at every replica.
We merged the four passes that look for inquiries into one. That removed a tenth of the samples, but no gain showed above the noise: 13.1% and 13.5% at 981f50d0, against 16.4% and 13.9% now, in runs side by side.

A real gain needs replicas that sleep, which would change every election timer. We left it, because this cost follows a leader's own replicas and not the cluster. With 4,096 shards on 400 leaders, each has about 100.
