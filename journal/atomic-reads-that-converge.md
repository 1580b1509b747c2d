# Atomic reads that converge

## The problem

The contract says that with no fault, 99% of `ATOMIC` reads are answered. [The first design](atomic-reads.md) read every item again whenever any block was half seen, and took the newest state of each. Across regions some block
is nearly always half way, so [39% to 72% failed](bugs/atomic-reads-starve.md), and the manual had gained an exception.

## The options

Only the chosen ones were built. The others were weighed by reading.

| Option | Verdict |
|---|---|
| **Keep the answers that do not lag** | Chosen. It suffices while an item is written less often than a block takes to arrive. |
| **Old states, only of the items that a repeated read has asked for** | Chosen. A lagging item takes the earliest state that has the missing block, so the read rises to the first whole cut and no further. Two busy lists need it, since one stream is always ahead. |
| Old states of every item | Memory and a copy for every change, whoever reads it. |
| List every lock by its items, however young | The holds are sent whole with each change, which would be thousands of keys for each flush. |
| A larger ledger | It only moves the rate at which reads fail. |
| **Remember how the forgotten needs have risen** | Chosen. A state shows no block that is later than itself, so what an answer needs stops moving, and the locks that it waits for end. |
| **List the items of a block with `OBJ.ADD`** | Chosen, in format 14. The new object's shard lists its id, and the others a marker which sends the judge to that shard's ledger. |

## What needed care

- **A wait must not raise the state.** A read often waits only so that a ledger can tell whether a block concerns its item. If it then took a newer state, that would show further blocks. So only a known version raises an item's floor.
- **No answer goes back.** An item's floor is the highest version that any of its answers has had, in any round. So an old state meets whatever the first answer met: the token, `MAXAGE`, and the connection's own past. A `FRESH` attempt keeps nothing.
- **A kept answer would outlive its ledger's memory.** At each verdict it is renewed, if no block has written its item since.
- **An old lock with a new object is not listed by its items**, since the list would lack that object.

## The cost

A read that passes at its first attempt takes the same path as before, and notes 16 more bytes for each item. We did not time that. Each later attempt goes through the partitions, and while an item is watched, each batch of changes to it copies its cached state.
[The bounds](../docs/operate/memory.md) are 16 MiB for a partition and 8 MiB for a read. A prepared block with `OBJ.ADD` now carries its items, as the others do.

## What stays open

- **Two shards may apply overlapping blocks in different orders.** Writes of different links take no turns, and the deciding shard applies a block first. If two lists get blocks from two deciders without a pause, no state of one has the same blocks as any state of the other.
  No follower can then answer, unless it makes up a list that never existed. The writers would have to pause: a starved read could take both lists' locks for a moment, as an isolated block that writes nothing, and the old states would hold that cut.
  That needs a new command, and lets readers delay writers. We did not build it.
- **A block of over 128 items lists none**, so an answer from before it must be read again. An unchanged item then needs no more than it did. But an absent object has no version, and so seems to show each newer block.
