# Plain blocks piled up in memory behind a lock whose decider was away

**Status: fixed,** from format 14 on.

**Who found it.** We listed it when isolated blocks were built. A review of the design saw that the pile also refuses the shard's other blocks.

**How it showed.** In [the reproduction](../../testing/defects/blocks/parts_pile_up_behind_lock.py), 100 plain blocks put a megabyte each into an object whose lock cannot end. The leader grew to 154 MiB, and an isolated block on two other items got `OVERLOADED`. The follower's window lets the pile grow by only a few megabytes a second, so it takes a long outage, or many followers, to exhaust a leader.

**Cause.** Such a write is committed, so it cannot be refused, and it was parked in memory. It also counted towards the 64 MiB that admit the shard's other blocks.

**Fix.** Once 256 KiB wait for an item, or a megabyte in the shard, further writes go to [a queue on disk](../../core/state/src/isolation/overflow.rs). An index on disk says which resources they claim, so later writes to those keep their place, and others pass.
The limits are fixed, so replicas decide alike whatever their memory. The same run took the leader to 85 MiB, the other block was made, and so was the whole pile, 0.4 s after the decider had returned.

A backup's `Settle` that waits for the pile also held up every later part that met any lock. It no longer does.

| Other options | Why not |
|---|---|
| Stop the delivery | It would stop every write from that shard, and three full shards could each hold up the vote that frees the next. |
| Keep the locks in memory, and only the data on disk | A kilobyte for each write is still without a bound. |
| Let the queue lock the whole shard, or hashed groups of items | It needs no index, but refuses unrelated items. |
| One limit, for the shard alone | The first pile would fill it, and send every other item's short queue to disk, behind itself. |

**Test.** `tests/isolation/overflow.rs`. The first test there replaces the expected failure, which demanded that the deliveries stop.

**Cost.** Three new kinds of row in format 14. While a shard has such a queue, each of its writes looks up its locks on disk, on the worker's thread, and its entries take turns as large ones do.
A waiting write of over 256 KiB is read from disk twice.

## One queue held up other items

The first fix had one queue, served in one order. So a second item whose own writes had overflowed waited for the first item's decider, and after a megabyte for many stuck items, so did any part that met a brief lock.

Each write now joins the queue of the deciders that it waits for, directly or behind other writes. It records the last write of each other queue that it must follow, so the choice of a queue affects only how long it waits.
A queue for each item was rejected, since a write of several items makes new ones without bound.

`the_overflow_of_one_item_does_not_hold_up_that_of_another` and the two tests after it fail with one queue.

## What is left

A shard has at most 64 queues. If more different sets of deciders are awaited at once, the rest share the last queue.
The search for a write's deciders [follows only 64 locks](overflow-search-stalls-leader.md), so a write behind a longer chain may share another's queue.
A block that waits behind a queue wounds nobody, so a cycle through it is ended by the 2.5 s.
