# Several writes at once

## The problem

A post is an object, a link from its author, and a link in each reader's inbox. Those lie on many shards in several regions, and a client that died half-way left a post that only some
readers had. redis-py also wraps every default `pipeline()` in `MULTI`, so the first thing that a new user tried was refused. We wanted 502 writes to be saved all or not at all,
in about the time of one write with an inverse, and with no cost to reads.

## The options

| Option | Result |
|---|---|
| Two-phase commit with locks, as in TAO's own transactions | Not built. It takes two commits on each shard, and a dead coordinator leaves items locked. It would allow conditions on several shards. |
| RAMP's metadata on cached items, for isolated reads | Not built. Every hit would have to look for it. |
| The follower sends each shard its writes, and repairs after a crash | Not built. A follower has no disk, so nothing would finish the block. |
| One entry at a coordinator shard decides, and its outbox carries the other shards' parts | **Kept** ([block.rs](../core/model/src/replication/block.rs)). |

Only the coordinator may refuse, so a block's conditions must lie on one shard, and a block is not isolated. In return the outbox, which already delivered inverse links exactly once through
failovers, snapshots and recoveries, needed only a second kind of row.

Four smaller choices followed.

- **The coordinator is the shard of the first write**, if there are no conditions. A shard chosen by hash would be as easy for a retry to find, but it is in another region four times in five, and may have
  none of the block's writes. The first write is usually the new post, which is homed where its author is.
- **A participant sends its receipt separately from its confirmation.** Its writes may have inverses on a third shard. If the confirmation waited for those, one dead shard would stall the outbox between two healthy ones.
- **A retried part only looks replies up.** Sending the writes again under their `ONCE` keys would have been simpler. But a part can wait in an outbox for longer than a participant remembers a key, and would then be applied twice.
- **Conditions are checked on scratch copies before anything is written**, so there is no undo log. A thousand small merges into one large object would rewrite a gigabyte in one step, so a block's merges may produce 16 MiB.

## The latency

`make measure-blocks` runs five regions with realistic round trips on one machine with 8 cores, with one client in each region. The post is homed in the client's region, and every other id is random.
These are the medians of 30 writes in one run, with the slowest in brackets, in milliseconds.

| From | One link with an inverse | A post, its author's link, and 500 inbox links | The same, if all 500 have inverses |
|---|---|---|---|
| Virginia | 544 (937) | 503 (863) | 852 (915) |
| Oregon | 512 (895) | 525 (864) | 889 (994) |
| Frankfurt | 542 (901) | 553 (905) | 932 (992) |
| Singapore | 574 (1,019) | 714 (1,216) | 1,215 (1,270) |
| São Paulo | 528 (1,029) | 696 (1,194) | 1,218 (1,264) |

A block takes 0.9 to 1.3 times as long as the single link, and 1.6 to 2.3 times with 500 inverses. It always waits for the farthest region, which a single link does only sometimes.
A link between two ids of the client's own region is much faster than any of these.

The feed benchmark sends no blocks, but each of its writes is now noted in its session. In three alternating runs of `make bench` on the same machine, without link-time optimization, it gave
31,246, 34,708 and 33,138 renders/s/core before the change, and 35,917, 33,125 and 34,968 after it. Any cost is smaller than that noise.

## What we got wrong

A block travels by another path than a single write, so a connection's writes to one item could overtake each other. Our first rule was that a block waits for every earlier write to its items,
and that later writes wait for the block. Ten of the first 10,000 simulator seeds then refused a write in a cluster that could take writes: a few such blocks in a row, at over a second each, used up the time that a write may wait.

Blocks with the same coordinator do take the same path, so they now go together, and a story sends 100 of them in under a second. Blocks with different coordinators, and single writes between blocks, must still take
turns, and an answer is still due in 5 seconds. So a long enough line of them ends in `UNAVAILABLE`. The simulator accepts that refusal only after 2.8 s, and only for a write that had an unanswered block or write
to wait for.

## How it is checked

The simulator's model puts a block's parts in its own outbox, and a run ends only when that outbox is empty and every replica agrees with the model. Six planted defects show that this can fail, among them `half-a-block`.
`liana verify` records each write of a block as an operation, so its other checks apply unchanged. It adds three writes to each block that nothing overwrites, and demands all three if any read has shown any of the block.
In five regions under 28 faults, it checked 4,747 blocks and found no violation. 95 blocks ended with an unknown outcome, and 68 of those took effect.
