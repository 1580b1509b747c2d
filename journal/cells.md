# Cells

## The problem

On real machines the rate for each core fell as the cluster grew, and [packets were the limit](a-thousand-nodes.md). We then counted them on one machine. Three of a follower's costs grew with its region:

- **It was connected to every leader of its region**, and asked every replica there for a heartbeat each second. At 1,000 nodes that was 80 connections, and about 1,200 idle packets a second.
- **Every leader sent every follower the list of all followers**, whenever one came or went. A follower sorted all those lists for each message, so a region of 200 nodes never started on six cores. Counting how often each follower is named had already ended that collapse, but not the messages.
- **Its streams scattered.** Substitutes, hedges and hot ids went to any follower of the region, and each opened a stream to some other leader.

## What we built

[The page on cells](../docs/internals/cells.md) has the rules. These were the choices.

**Cells are recorded in the config.** We first wanted a pure function of the list of leaders, since that needs no format. But cutting the list into eights shifts every later cell when one leader is replaced, and
replaying the additions needs the order of the removals, which the config does not keep. So each config records its predecessor's cells, and one function fits in whoever has come or gone.

**A follower's cell is not recorded.** It is the cell that has most of its slots. Leaders need not agree with it on that, because the follower tells the leaders that it has chosen, once a second, in the packet of its heartbeat request.

**A witness in another cell rests, and is woken.** Promises 7 and 9 rely on followers noticing that a replica has restarted. A follower touches every shard sooner or later, by a write's inverse if nothing else. We weighed three rules on paper.

| Rule | Why not, or why |
|---|---|
| Keep asking every replica that it has read. | Within minutes that is every replica again. |
| Visit the other cells' leaders in rotation. | Two handshakes a second for each follower, for ever, and still over half a minute until a restart is noticed. |
| A restarted leader announces itself. | A follower that is paused or cut off at that moment never hears it. |
| **Rest only while one of its own leaders has stayed connected to that process.** | It is a state and not an event, so it cannot be missed. Any fault on the way makes the follower ask, as it always did. |

The last rule needs a link from each leader to one leader of every other cell. The lists of working followers need the same links, so one message serves both. A leader's links thus grow by one for each cell, which is nine at 1,000 nodes.

**A rested witness reminds late.** A follower of another region sends no reminder, because what it knows may be hours old, and we saw that a rested witness is in the same position. If its reminder came first, a disk that is
an hour old would pass for intact. Without any reminder, a cell whose followers had all restarted would stop reading during a partition. So it waits 1.5 s, in which the cell's own followers have their say. A story and a planted defect cover each half.

**Clients ask for the cells with a new command.** A fourth field in `CLUSTER SLOTS` would have broken our own earlier clients, which parse three.

## What it gains

These are single runs of five regions as processes, on a machine that was overloaded with other work. They were slowed four times at 250 nodes, and eight times at 500. Each cell has two windows of a few seconds, and the load is 100 renders a second for each node.
`make measure-packets` repeats them. The runs with cells also have [the leaders' own savings](connections-between-leaders.md), and the largest has the catalog's resting stream.

| A follower's | 250 nodes, d155d02d | 250, with cells | 500, with cells |
|---|---|---|---|
| Connections, idle | 20 | 8 | 8 |
| Packets a second, idle | 304, 293 | 123, 122 | 120, 122 |
| Connections under routed load | 20 | **17, 17** | **21, 24**, and 33 at most, of 40 leaders |
| Packets a second with leaders, under that load | 634, 578 | 567, 543 | 510, 533 |

We did not run 1,000 nodes, whose threads would have used up the machine's process ids. Nor do these runs say anything about latency: at 250 nodes, only 57% of renders were on time without cells, and 23% with them, in runs that met different loads on the machine.
That must be measured again on a quiet one, since a shard's first read in another cell now waits for a dial.

A region of 80 leaders and 120 followers was healthy 3 and 4 s after its followers started, on six cores. Each follower had used under 50 ms of CPU.

## What it does not gain

**Under a load with writes, a follower still has more than twelve connections.** A write is acknowledged only once the follower's own streams cover it, in its shard and in that of its inverse. The inverse is in another cell nine times in ten, and so is a new object.
Each such write keeps a connection to both copies for ten seconds. That cost follows the rate of writes and not the cluster's size, but at a high rate it is a connection to every leader of the region, as before.

We rejected three remedies on paper.

- *Hang up straight after the write.* That meets the count at low rates, by paying a TLS handshake for each write.
- *Carry the connection through a leader of the cell.* That leader's restart would then end other shards' writes with `UNKNOWN`, and so would the change to a direct connection when reads begin.
- *Acknowledge without the inverse's stream.* This is the one that we would try. The follower would record the version as it does for a remote stream, and make a later read wait for it. But tokens also take their stamps from the stream, and a write its expiry.
