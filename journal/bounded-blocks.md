# Bounding what blocks take

**The problem.** An independent test of transactions found three ways in which legal blocks, with no fault, took every replica far past its memory: [two by retypes](bugs/released-retypes-kill-every-leader.md), at every start, and [one by locks](bugs/locks-exhaust-leader.md).
Work was counted by the bytes that ask for it, and limits were for each shard. Three things had to hold together:

- An entry of format 13 must give the same rows as before, however much it does. Some are in logs already.
- Replicas must decide alike, whatever their memory.
- A block on one shard takes one step.

All figures are from four cores of a machine that was shared with builds and other tests.

## An entry of any size

Three things grew with an entry: its feed, the changes for the caches, and its rows of the graph. The feed could already go ahead in pieces, but only if the entry's commands looked large.
Now every entry of a shard counts as large while its records could write over 8 MiB. After 32 MiB, its changes become invalidations. A leader's Bloom filter of a list had never been sent one of those, and would have ruled out the new link, so it is dropped.

The scripts move one link back and forth, so those two steps alone would have passed them. With different links, the rows are gigabytes too, and they must reach the engine atomically.

| Option | Outcome |
|---|---|
| Write the entry in several batches, with a record of how far it has come | A crash would leave half an entry, which the previous release would misread after a rollback. Not built. |
| Keep a reference to the row that has the same data | It needs no disk, but covers only moved links, and not the lists' heads. Not built. |
| Map a scratch file, and keep slices of that | It is the least code, but a failed read would be a signal, and the pages would count as the process's. Not built. |
| **Keep the keys, and put the values in a scratch file** | [Built](../core/engine/src/spill.rs). A large batch already went through a table file, so that now reads its values one at a time. |

It begins above 68 MiB, so one block of retypes does not spill unless its inverses are on its own shard. The keys stay in memory, at about 200 bytes a row. Admission bounds those.

## A fixed amount of work

That bounds memory, but such an entry still stops its worker for seconds. So in format 14 an entry [stops](../core/state/src/isolation/pacing.rs) after 16 MiB of rows for its deliveries' commits, and as much for its queue. It counts the rows that it really writes.

| Option | Outcome |
|---|---|
| Let commits and votes carry their block's cost, so that senders and primaries split by it | It misses the waiters that a release frees, and a vote to oneself. It would also charge a counter for 64 KiB. Not built. |
| Queue a commit as a record | The rows behind it, such as the same link's next inverse, would overtake it. Not built. |
| **Stop the delivery, and leave the queue for the next entry** | Built. A delivery could already stop at a move that lacks its data. One row says that the queue was left, so a restart changes nothing. |

Each stop costs a round of replication. That is why the amount is not smaller: fifty parked writes of a megabyte must pass within their 2.5 s.

## One budget for locks

A lock took about 600 bytes, most of it a B-tree for its one claimant. It now takes about 120, and the table gives its room back. The node's replicas share [a budget](../core/store/src/lock_budget.rs), which only a primary consults.

- **The opener is charged for the whole block,** since only it can refuse cheaply. That includes the roles in every piece, which on 1,024 shards are most of it.
- **A command may take a quarter of what is left,** so a flood of large blocks leaves room for small ones.
- **Each shard has a small share of its own,** so no flood stops its small blocks.
- **Stuck locks are counted apart,** up to twice the budget. We first relied on the shares, and an independent test showed that the locks which an outage had left then refused every large block of the healthy shards.
- **A block counts for what it will grow to.** We first counted merges and retypes by their commands, and the same test took a leader to 950 MiB with merges. A merge now counts as its object's size, if that is in memory, and otherwise as a megabyte. A retype with an inverse counts as 128 KiB.
- **A delivery is never refused,** since its later rows may be the commits that free the memory. At twice the budget, a primary logs it without its `Prepare`s, and those attempts time out.

## Writes that cannot be refused

A committed plain block's write that meets a lock [waits on disk](bugs/plain-blocks-pile-up-behind-lock.md) once its item's queue is long.

## What is not bounded

- A piece that has to wait for its locks is not charged for its merges meanwhile. Many that wait on different shards, and are freed together, can pass the budget.
- A replica applies what other nodes' primaries have admitted. The budget counts that, but cannot refuse it.
- A recovery applies the end of its log in one batch, which does not spill.
