# Inverse links with thousands of shards

## The problem

To deliver inverse writes exactly once, each pair of shards had a delivery record, with a row on both sides. The records stayed in memory for ever, and were scanned three times a second for writes that were not yet confirmed. 4,096 shards make 16 million pairs.
Our target was that a link with an inverse should cost at most a quarter more with 4,096 shards than with 20. **We did not meet that target.**

## Where the cost comes from

`make measure-inverses` offers 10,000 new links a second to one leader, and divides the leader's CPU, less its idle use, by the number of links. As a control, it does the same with 20,000 links that have no inverse. These runs had a load average above 100 on 32 cores.

| Before the change | 20 shards | 4,096 shards | Ratio |
|---|---|---|---|
| A link with an inverse | 59 µs | 113 µs | 1.90 |
| A plain link, which uses no outbox | 20 µs | 38 µs | 1.89 |

We had guessed that the delivery records made the difference. The control shows that they do not in a new cluster, where few pairs of shards have exchanged writes. With 4,096 shards, nearly every command is a Raft entry of its own. It pays for a row in the log, a row for the applied position, a round of Raft and a watermark for the followers. With 20 shards,
several commands share those costs. A profile at 4,096 shards is flat, with Raft and the memtable at the top.

The delivery records are a separate problem, which grows with time. Their memory and their scan are proportional to the number of pairs that have *ever* been used.

## The options

| Option | Result |
|---|---|
| One outbox for each shard, with a single cursor at the sender | Not built. One destination that is down would stop the shard from trimming its outbox at all. |
| One delivery for each pair of nodes | Not built. Messages to one node already share packets, and each destination shard would still need its own log entry. |
| Keep the records on disk, and prefetch them | Not built. It adds a read at the sender for every link. |
| The sender keeps only the backlogs that are not empty, and the destination's cursor is a prefetched row | **Kept** ([outbox.rs](../core/state/src/outbox.rs)). |
| Many shards share one Raft group | Not built. It is the only option that would meet the target, and it would change placement, recovery and streams. |

A sender can forget a destination because it numbers a new backlog from above every number that the shard has ever used. The protocol already let a cursor jump forward, for recovery, so the messages did not change. A link now writes three rows of bookkeeping instead of five. The sender also no longer reads an inverse
write back from the store while the client is waiting. In return, each delivery reads a cursor, though not on the worker's thread.

The simulator's model numbers inverse writes in the same way, and still rejects a cursor that jumps over an undelivered write. The planted defect *backlog-reuses-numbers* covers the new rule.

## The result

The change removes the cost that grew with the cluster's age. That follows from the design, and a story checks that no backlog is left behind, but we did not measure it on an old cluster.

Two runs side by side at 4,096 shards gave 83 µs for a link with an inverse after the change, and 119 µs before. But the load average was 300 and both clusters fell behind, so that is weak evidence. At 20 shards, one run gave 48 µs. A third run at 4,096 shards, on that starved machine, saved only 1% of its links in time.
We expect the ratio to stay near that of plain links, about 1.9.
