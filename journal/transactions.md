# Isolated blocks and atomic reads: the design, and its model

[The model](../testing/model-check/src/transactions/mod.rs) is the specification, and its essays give the protocol. [Building the commit](isolated-blocks.md) has what the server added. [Atomic reads](atomic-reads.md) were built in another form.

## The problem

Two racing blocks on two shards left a lasting mixture in over 80% of trials, and a polling reader saw a block in part in 96 to 100 of 100. Conditions must all lie on one shard.
The contract asks that isolated blocks and single writes be strictly serializable, that one of any blocks which contend be decided, and that a cache can tell whether a reply shows each block whole.

We began from a sketch: two-phase commit over the outbox, in which the coordinator locks and decides, a participant that meets a lock votes no, and inverses follow the commit as they do today.
It had no `LIMIT` with an inverse, and only a random model of its read rule, without lists.

## What we changed, and why

| The sketch | The design | Why |
|---|---|---|
| The coordinator locks first, and decides last: four commits in turn | One shard opens, and another decides: three on two shards | A plain block takes two, and the target is 1.5 times that. |
| Meeting a lock is a no | Everything queues, and an older block wounds a younger | Two blocks can refuse each other for ever. A wound is the same message as a timeout. |
| A client's write is turned away | It is parked, ahead of the blocks that wait | Overlapping shared checks of a popular post would starve its purge. |
| A plain block's part is parked whole | Each of its writes is parked alone | A whole part would hold up items that no block has locked. |
| A list is marked by the coordinator, and its inverse follows the commit | The mark travels through the ordering shard's outbox, and each shard applies all of the block in one entry | Two links into one list would arrive apart, so one item could show half of a block. A check's lock also ends exactly when the inverses are in, so a purge cannot spare them. |
| No `LIMIT` with an inverse | The list is locked, waits for its own inverses, and is judged last against its highest count | A plain inverse passes every lock. See below. |
| Every two answers are compared | One shard's answers at one watermark always pass, and a replica can narrow an item's needs | A list with overlapping blocks always needs more than it is itself safe for. |

**An answer before the commit is applied** cannot work. A reply has each write's version, which a list gets only when the write is applied, since other blocks share it meanwhile.

**Answering from before the block** needs old versions in every cache. Narrowing needs only some seconds of blocks in a replica's memory, and one question inside the region. It fails only if endless blocks write both of two lists that are read together.

**`LIMIT`.** A single write of a link takes effect on two shards at two moments, and a limit can read either list. We could have parked the inverse that meets a limit's lock, but purges and acknowledgments both rely on inverses being applied in order.
So the limit does the waiting. That costs a further round, of two commits, only for a limited list that is not on the decider.

## What the model found

Each was a mistake in our first version of the protocol.

1. An abort freed its items without a change on the stream, so caches would have kept the marks for ever.
2. A parked purge shared the version of the commit that freed it, and so spared that block's link.
3. A block of one pair needed only the other shard's version. Two lists of its own shard, read at different watermarks, then tore it.
4. A retry queued behind a late piece of its own aborted attempt, which was waiting for the retry's lock. One random race in about 3,000 had it.

Each of the 24 rules has a race in which an invariant fails without it, and `cargo test` runs those. `liana-model-check transactions` draws further races at random, of three blocks, or two with faults.
With `--steps 100000`, 6,497 of them had no violation in 54 million states, and 5,101 were explored to their end.

Format 14 added five of those rules, and these behaviours: a waiting piece gives up at any moment, an entry serves only one waiter, plain writes wait on disk where no wound passes them, and a recovered shard is sent its `Prepare` again.
Each random race now runs a second time under one of the two strains. The repeated `Prepare` showed [a bug of the server](bugs/inverse-piece-votes-twice.md).

## What it leaves out

A shard is one log, so an election is only a delay, a timeout or a retry. After an accepted loss it checks only that no lock stays, that every piece of a committed block has voted, and that no shard shows a block without its own writes. It has no `NX`, `KEEP`, `LINK.RETYPE`, expiry, feed or backup. Those need the simulator, and these rules:

- `KEEP`, `LINK.REPLACE` and a clear lock their whole list, as a purge does. An expiry is a parked purge.
- A piece of inverses carries the values that the ordering shard has worked out under its lock.
- A write that finds nothing still raises its item's needs, with no new version. Otherwise a reader could see a later add of the link, and not the rest of the block.
- A commit that is passed on names the decision's cut and origin. A backup must count it as late by those, and not by the shard that passed it on.
- A commit raises its shard's version above its needs, so that a slow clock does not fail that shard's reads. Versions can be far ahead of the clock, so that spreads a fast clock. Entries' times may serve better as the two numbers.
- A block that names many items counts, for narrowing, as writing all.
