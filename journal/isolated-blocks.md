# Building isolated blocks

[The design and its model](transactions.md) say who locks, votes and decides. This is what the server had to add, and where we departed from them.

## The reply

A block's results come from every shard, some entries after its command.

| Option | Commits in turn, on two and on three shards | What it needs |
|---|---|---|
| Receipts in memory, as for a plain block's parts | 3 and 4 | A `ONCE` key for each write on each shard, retries that visit them all, and a question for each lost receipt. A commit can reach a shard by two ways, and only one of them expects a receipt. |
| **A row to the opener** | 3 and 5 | One key, under which the whole reply is saved. |

We took the row. It travels with the decider's commit, so two shards pay nothing for it. In the simulator's five regions, over 60 pairs of a follower and two shards, an isolated block of two objects waits 1.35 times as long as a plain one, and a block of one pair 1.00 times.
A command whose result comes later gets a *ticket*. Every replica computes that result, so the client's own region still answers, and so does a former primary.

## Parked writes

A parked command is executed later, as if it had come then. So `ONCE`, placements, fences and expiry needed no new rule. Three things did.

- **A run.** A connection's next write may be relayed through the coordinator of a block that is parked, and would overtake it. A parked command therefore also locks its run.
- **A backup.** A drained outbox no longer shows that a part has been made. We first had `SETTLE` answer with a time before the earliest parked part, but the tool took that for a clock that had gone back. It now waits as a parked command does, and a cut's late writes are refused while one of them is parked.
- **A purge's delete.** We first left it to the purge's next pass, which the model allows. That pass waits ten seconds, and overlapping checks could keep a link for ever. It is parked.

## Expiry

Followers hide an overdue object by the shard's age, with no change on the stream. If a block holds the object while its decider is away, readers would see it absent, and the block could then cancel its expiry.

| Option | Why not |
|---|---|
| Let the purge pass the lock | It would spare a link that the block adds under `EXISTS`. |
| Send the caches the same version without its deadline | Hedges and fallbacks rely on one state for each version. |
| **Stop the shard's age just short of that** | It delays the shard's other expiries during the outage. |

An outage or a load stops the age already, so restores and keys needed nothing new. The locks' own timers count the stopped time too.

## `LIMIT`

A limit must wait for the inverses of its list's earlier writes. Waiting for the whole outbox would tie each limit to every shard, and an index of the outbox by list would cost every plain write. So the first limit reads the outbox's rows, and each later one only the new ones.
It learns of their arrival when the outbox is trimmed, at the next heartbeat, and only if a plain write has just touched the list.

We let a limited list's shard decide even if it opens the block. The reply takes as long, but the list is locked for two commits instead of four.

## Contention

Fifty clients that each send `IFVERSION` on the same two objects would take a round each to be refused. Two choices avoid that. The opener is the shard of the lowest id, in whatever order a block names them, so they queue there and wound nobody.
And the opener refuses by itself when its own condition fails, unless that has seen a link whose inverse may be on its way. The 49 losers are then refused by the entry that applies the winner.

## Lines

Fifty pipelined follows, each with a check of its pair and an increment of one counter, took a round trip each, and ten were shed.

| Option | Why not |
|---|---|
| Release the next block when the counter is written, not at the reply | It saves a part of each turn, so a longer pipeline is still shed. |
| Reserve the counter's place, and relay the block to its coordinator | A block that the counter's shard decides would wait for the reservation, and hold up the relays behind it. That is still a turn for every second block. |
| Merge the waiting blocks into one isolated block | Each refusal costs a round, and strangers' blocks share one fate. |
| **Let the counter's shard open and decide each, and ask for their other locks at once** | It was chosen. |

The votes arrive together, and one entry then commits the blocks in their order. The model needed one flag for it, and no new rule. A line begins only behind six unanswered writes of its item, since its blocks take locks that plain ones do not.
A block with a `ONCE` key first asks its own coordinator to record the line's shard as its delegate, as a plain one does for a chain. We had left those out, and then 22 of 50 were made through the proxy, which gives each a key. The simulator's reference model has no locks, so lines are off in the runs that use it, and on in the contests and the stories of isolated blocks.

## What the tests found

A unit test gives each shard a twin, which is opened again from its rows before every entry. It showed at once that a replica which had just restarted looked at its waiters in another order, and so gave out other versions. The simulator had found only that a follower's cache differed from a leader's.

The same test has no timeouts, and so found a livelock that the model's two attempts could not. A block that had a lock on a shard passed every write that was parked there. The retries of two wounded blocks then took turns to keep such a write waiting, and behind it the block that wounded them.
A block now passes only the writes that were parked after it got its lock, since no others can be waiting for it.

## What a recovery does

A recovered copy may be behind a history that went on with any of its records. It keeps its locks, since a commit may still be in the decider's outbox, and asks the decider at once. It drops what only waits. It never commits an attempt that it had open.
A decider that is asked about a vote of which it has no record answers that the decision may be lost, so the client gets `UNKNOWN`, and the opener makes no other attempt.

A decider that lost an abort could be sent every vote again, and commit its own share of a block that was refused. So a shard that hears of an abort empties its vote, if that is still in the outbox.
