# Inverse links with thousands of shards

**Problem.** Each pair of shards had an account: a row on both sides, kept in memory for ever, and scanned three times a second for
unsettled writes. 4,096 shards make 16 million pairs. The aim was that a link with an inverse should cost no more with 4,096 shards than with 20,
within a quarter. **That aim is not met.**

## What the cost is made of

`make measure-inverses` offers 10,000 new links a second to one leader, and divides the CPU beyond its idle use by the links. As a control, it does
the same with 20,000 plain links. These runs had a load average above 100 on 32 cores.

| Before the change | 20 shards | 4,096 shards | Ratio |
|---|---|---|---|
| A link with an inverse | 59 µs | 113 µs | 1.90 |
| A plain link, which uses no outbox | 20 µs | 38 µs | 1.89 |

We had guessed that the accounts were the difference. The control shows that they are not, in a young cluster. With 4,096 shards nearly every
command is a Raft entry of its own, with a row in the log, a row of progress, a round of Raft and a watermark for the followers. With 20 shards,
several commands share those. A profile at 4,096 shards is flat, with Raft and the memtable at the top.

The accounts are a different problem, which grows with time: their memory and their scan are proportional to the pairs that have *ever* been used.

## Options

| Option | Result |
|---|---|
| One outbox for each shard, with a single cursor at the source | Not built. One destination that is down would stop the shard from settling anything. |
| One delivery for each pair of nodes | Not built. Messages to one node already share packets, and each destination would still need its own entry. |
| Keep the accounts on disk, and prefetch them | Not built. It adds a read at the source for every link. |
| A source keeps only the backlogs that are not empty, and a destination's cursor is a prefetched row | **Kept** ([outbox.rs](../core/store/src/state/outbox.rs)). |
| Many shards share one Raft group | Not built. It is the only option that would meet the aim, and it changes placement, recovery and streams. |

A source can forget a pair because a new backlog is numbered from above every number that the shard has used. The protocol already let a cursor jump
forward, for recovery, so the messages did not change. A link now writes three rows of bookkeeping instead of five. Delivery no longer reads an inverse
write back from the store while its client is waiting. In return, each delivery reads a cursor, off the worker's thread.

The simulator's model numbers inverse writes in the same way, and still refuses a cursor that jumps over one that is owed. The planted defect
*reused-sequence* covers the new rule.

## The result

The change removes the cost that grew with the cluster's age. That follows from the design, and a story checks that no backlog is left; it was not measured on an old cluster.
Two runs side by side at 4,096 shards gave 83 µs for a link with an inverse after the change, and 119 µs before. But the load average was 300 and both
clusters fell behind, so that is weak evidence. At 20 shards, one run gave 48 µs. A third run at 4,096 shards, on that starved machine, saved only 1% of its links in time.
Expect the ratio to stay near that of plain links, about 1.9.
