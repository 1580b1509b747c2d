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

RESULTS
