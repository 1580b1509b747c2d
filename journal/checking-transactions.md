# Isolated blocks from outside: the checker, backups and the clients

[The design](transactions.md) says how the servers commit an isolated block. This entry is about everything else that has to know of one.

## The checker

The simulator's model applies each log entry as the server does. With locks in it, it would have been a second copy of the protocol, and would have shared its mistakes.
So `tools/isolation` knows only the contract. It takes the clients' replies and the change feed, and searches for one serial order that respects real time and gives both.
It does no I/O, so the simulator and `liana verify` run the same workload and the same check. When it judged plain blocks as if they were isolated, most seeds failed, and a story demands three such among eight.

The feed fixes the order of each key's changes, so the search has little to choose. Purges were the difficulty: a reply does not say which links a purge has found, and their deletes come later, from no client.

| Attempt | Why it failed |
|---|---|
| Give a purge the first place at which it fits, or the last | Either is wrong in some real history, and the search learnt of it hundreds of steps later. |
| Make each background delete a step of its own | The orders of the deletes multiplied, and the search ran out of states on good histories. |
| Let any link that ever raced with a purge vanish | That would have hidden a purge that deletes a newer link. |
| **Put each delete off until some write needs it, and then make the fewest** | Kept. A history of 1,000 transactions usually takes milliseconds. |

Its limits:

- Where a write of a link overlaps a purge in time, the purge may delete the link although it comes first in the order. It may never spare a link that comes before it, as one does that was added under `OBJ.CHECK ... EXISTS`.
- The search gives up after a million states without progress, tries once more with other guesses, and then reports a violation "of many orders". That may be a false alarm.
  With 200,000 it gave up on two histories that have an order, each of a crowd on one connection. They now take about 25 s each.
- At first one contest in 50 failed although it had an order, and before the last fix one in 400. Most lacked a step that the search did not try, for a write in doubt or an expiry beside a purge. More such may remain, so read a failure's history before blaming the server.
- The only conditions of plain blocks are the crowd's checks of one link.
- A contest that a recovery interrupts may lose writes, so it is only checked for locks that are left.

## Backups

A commit reaches each shard as a part of a plain block does, so cuts, moments, undo and recovery's list of partial blocks needed little. Three assumptions no longer held, and were found by reading:

- **The ordering side of a link is set first.** A commit may reach the inverse's shard first, where a purge can find the link. Redoing the late ordering side would then bring a purged link back.
  So the feed and a cut's late writes mark isolated blocks, and the tool counts both sides as set when the block was decided. That is right because no purge of a list can begin while a block holds it.
- **A part is made when it arrives.** It may now wait behind a lock, so `SHARD.SETTLE` alone would not prove a moment complete. The first design lowered the time that `SETTLE` returns, but a continuous backup takes that for
  a clock that has gone back, and starts a full backup. Now `SETTLE` waits behind such parts, and the tools are unchanged.
- **A missing inverse is in one of the two shards' outboxes.** It may be in a third shard's, and `liana check` would have called the link broken. It now first sends a `LINK.CHECK`, which waits for the lock.
  A paused shard refuses that, and the check then goes on without it, so it could still report such a link.

`liana recover` also lists a block whose lost decider had only a check, although all of its writes may have been made. An undo restores earlier states, and takes no notice of a `LIMIT`.

## The cost to other writes

These compare a standalone server with 20 shards before isolated blocks (b177e92f) and after (028a7722), which also has other changes. Each write had a `ONCE` key, and they came in pipelines.
The machine was busy, and took turns between the two servers. `make measure-write-cpu` is for an idle one, where it has not yet been run; on the busy one, its pairs of runs differed by -26% to +21%.

| | Thousands of instructions, before | After | CPU time after, over that before |
|---|---|---|---|
| An object | 181, 189 | 183, 185 | 1.07, 0.98, 1.07 |
| A link with an inverse | 318, 301 | 322, 309 | 1.09, 1.04, 1.02 |
| A plain block of two objects | 414 | 413, 392 | 0.98, 1.03, 1.10 |

## The clients

`transaction` is a new method, and `block` is as it was. Had `block` become isolated, every application would have waited a commit longer after an upgrade of its library, and would have failed against a cluster that was not finalised.
Such a cluster refuses a transaction with an error that names the step. No client falls back on a plain block.

## Two false alarms

| Seed | Cause | Now |
|---|---|---|
| 2701100637 | An unanswered add with `KEEP 1` was taken to have trimmed its own link, by a delete that a purge made 4 s later. A later `KEEP` needed that link. | All that a write changes in its own item must have one version, even without a reply. |
| 2701104577 | A retype found nothing, and the block's next write found the retype's target. The search let purges delete both links first, and tried no fewer. | A retype that has found nothing does not count as a write of its target. |

## `KEEP` in format 14

A cap now deletes the links that await a purge first, and three seeds then had no serial order. The specification has that rule too. Where a purge has raced with a link's add, the feed says whether the link awaited it, as it already did for an increment.
A history says until when its writes may have met format 13, and those may follow either rule. The simulator knows that time. `liana verify` does not, so it accepts both. `a_keep_deletes_a_link_that_awaits_its_clear_before_a_new_one_except_in_format_13` shows that the old rule is otherwise refused.
