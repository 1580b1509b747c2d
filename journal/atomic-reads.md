# Atomic reads

## The problem

A transaction is applied on each of its shards at a different moment, and a follower's copies of those shards lag by different amounts. With three regions, a polling `READ` of three objects and both sides of a link had part of a block in 58% of its replies.
Promise 11 asks that `ATOMIC` never shows that, that it is answered from the cache, and that other reads and writes pay nothing. [The essay](../core/model/src/replication/ledger/mod.rs) has the rule that we built.

## The options

These were decided by reading, and only the last was built.

| Option | Why not |
|---|---|
| Two numbers in each item's state, as [the model](transactions.md) has it | Every encoding, change, hedge, patch and saved cache must carry them, and a lock becomes a change on every stream. Two busy lists need the replica's recent blocks anyway. |
| Ask the leaders to judge each reply | A round trip for each read, where the target is 1.15 times a hit. |
| Old versions in the cache, to answer from before a block | Memory for every item that is written, whether or not anybody reads it so. |
| One number for all that a shard's blocks need | It compares versions of different shards. An idle shard then needs a barrier every few seconds, which crosses regions, and one fast clock fails every read. |
| Each shard lists only its own items of a block | A busy list always has a block that another shard has not reported yet, so each read waits for that shard. |
| **A ledger of recent blocks with all their items, and one number for each pair of shards for the older ones** | It was chosen. |

A leader keeps no ledger. A follower asks for one at its first atomic read of a stream, and gets the stored numbers as if everything had been forgotten. So failovers, moves, snapshots, loads and restarts needed no rule: each opens a new stream.

## What needed care

- **A block of one pair takes no locks.** Its shard learns the other's version only from the confirmation, so the trim of the outbox now carries that. A courier can confirm a row before the primary has applied it. A plain trim of that row would have left the block unconfirmed for good, so a trim now stops at the rows that the primary has.
- **The answer to a deep query is older than its watermark.** An answer therefore has two versions: one that it surely has, and one beyond which it has nothing.
- **A lock whose decider is away** would have failed every atomic read of its shard, once the later blocks were forgotten. A lock that is a second old is listed by its items.
- **`FRESH`.** Each attempt would send new barriers, which return at different times, and so tear the next attempt too. A later attempt only has to be as new as the first.
- **The proxy** keeps promise 8 with `UPTO`, which holds for every shard of a command, and so would cost each idle one a barrier. It asks for `WATERMARKS` instead, and sends the read again only if an answer is too old.

## The checks

The model's rule is the same for remembered blocks, with one number in place of one for each shard. We did not model the forgetting. Instead [a unit test](../core/state/src/tests/isolation/ledgers.rs) runs random races on the real state machine,
and gives the real rule every two states that caches could hold, with ledgers that began, ended and forgot at random points.

The simulator and `liana verify` have [an audience](../tools/isolation/src/audience/mod.rs), which knows only the contract. It has deletes, inverses, expiry, new objects, plans and all the options, but no purges, since their deletes have no known order.

[One bug](bugs/late-hedge-answers-next-attempt.md) came from those seeds. Since its fix, 400 more have passed. The unit test refuses 3.1 million torn pairs in its 100 races.

## The cost

[The benchmarks](../docs/benchmarks.md#atomic-reads) have the figures. These are thousands of instructions for ten pipelined hits on ten ids, from one run.

| | Plain | `ATOMIC` |
|---|---|---|
| `READ` | 22.6 | 39.7 |
| `PLAN` | 40.4 | 46.4 |

So the rule costs about 6,000. The other 11,000 of an atomic `READ` come from running it as a plan, which we chose because a plan already holds its reply and can begin again. **That is what stands in the way of 1.15.**
The next step would be to judge a `READ` of hits in its own path, and make it a plan only if that fails. By these counts that would give about 1.27, so the rule must become cheaper too. We have tried neither.

A new ledger has forgotten everything, so its first reads wait for every lock that is older than another shard's last block. Beside a hot post that took up to 460 ms, in the first second only. Every new stream pays that once.
A leader that kept its own ledger could send it whole.

## What it does not do

- A read that meets a block half applied waits for the rest. That is up to one commit, which may cross regions.
- As first built it had no old versions, and so starved beside steady blocks. [A later entry](atomic-reads-that-converge.md) has the cure, and what is left.
- An atomic read goes whole to one follower, which then caches items that it does not own.
- A follower that serves atomic reads of a shard is sent all of that shard's isolated blocks, whether or not it caches their items.
- After a recovery whose new history has lower versions than the lost one, which takes a wrong clock, reads of that shard with another are refused until its versions have caught up.
