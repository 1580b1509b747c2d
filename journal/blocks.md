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
to wait for. Later seeds [refined both conditions](bugs-found.md#writes-that-had-waited-for-a-block).

## Blocks that move much data

A block's limits count what the client sends. A `LINK.RETYPE` is a few bytes, but moves up to 64 KiB, so a legal block of 64 KB can move 64 MB. Every queue that was bounded by the size of
commands, or by a count of rows, was then a thousand times too long. We ran three regions with `--leader-memory 64MiB --threads 2` on four cores, and pipelined blocks that each retype 1,000 links of 64 KiB.
These are the peaks of the largest leader in MiB, from about 65 before the blocks.

| Blocks | Before | With bounded queues | And with a limit on uncommitted retypes |
|---|---|---|---|
| 1, on all shards | 303 | 242 | Not run |
| 1, on one shard | Not run | 531 | Not run |
| 16, on all shards | 791 | 408 | 353 |
| 16, with inverses | 943 | 567 | 442 |
| 16, on one shard | 1,884 | 843 | 704 |
| 64, on one shard | Not run | Not run | 723 |
| 16,000 retypes in no block | 611 | 382 | 401 |

The bounds are these. A log entry and a delivery end at 64 retypes, a flush at 4 MiB, the write queue at 16 MiB, and an outbox's window at 2 MiB. A reply that waits for a large inverse write
keeps no copy of it. With those alone, most of the blocks were committed, waited too long to be applied, and ended in `UNKNOWN`. So a shard also refuses writes while it has 2,000 uncommitted retypes, which turns
most of them into refusals. That limit is for each shard, so retypes that are spread over many shards can still time out.

| Option that we did not build | Why not |
|---|---|
| Refuse a block that would move over 4 MiB | A participant cannot refuse, and the contract allows such a block. |
| Count each retype as 64 KiB in every budget | Ordinary retypes have little data, and a leader would admit only 256 of them at a time. |
| Apply a part in several steps | A block on one shard must take effect in one step. |

So one block on one shard still costs about seven times the data that it moves: the links that were read, and then their rows and their feed entries in our batch, in RocksDB's batch and in its write buffers.

## Backups

A backup opened each shard's read view when that shard's turn came. A test with nine writers in three regions restored a post with 5 of its 20 links at the first try. A restored
cluster also had the links that an unfinished purge had not reached, and no purge to delete them.

| Option | Result |
|---|---|
| Open all views at once | Not enough, since a part is in an outbox for a round trip and a commit. |
| A Chandy-Lamport snapshot, with a marker on every delivery and confirmation | Not built. Nothing would wait, but a restore would have to replay the parts that were in flight, and a view would have to open in the middle of a log entry. |
| Complete the blocks from the change feed | Not built. The feed may be off, and does not say which changes form a block. |
| Pause blocks and purges, drain the outboxes, and open the views | **Kept** (pause.rs (`tools/data/src/backup/pause.rs` in d155d02d)) until [format 10](bugs/backup-fails-blocks.md). Single writes, and blocks within a shard, go on. |

The pause ends by itself, but the backup's correctness does not rest on that timer: each shard counts those writes, and the backup starts again if a count has changed. The backup saves
the side of a link that orders it, so it need not wait for a part's inverse writes. It does not record a purge, since repeating one after the restore would also delete the links that were added since. It leaves
out the links that the purge has yet to delete.

There are two prices. All views stay open until the backup ends, so overwritten rows stay on disk for that long. And if every replica of a shard loses its view, the whole backup starts again, where
only that shard did.

## How it is checked

The simulator's model puts a block's parts in its own outbox, and a run ends only when that outbox is empty and every replica agrees with the model. Six planted defects show that this can fail, among them `half-a-block`.
`liana verify` records each write of a block as an operation, so its other checks apply unchanged. It adds three writes to each block that nothing overwrites, and demands all three if any read has shown any of the block.
In five regions under 28 faults, it checked 4,747 blocks and found no violation. 95 blocks ended with an unknown outcome, and 68 of those took effect.
