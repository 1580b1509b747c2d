# Each write is described once

**The problem.** Routing, ordering, prefetch and limits each took `Operation` apart by themselves, and most did it again for `BlockWrite`. A review of d155d02d added a variant, and the compiler
flagged 8 of the 34 server files that name the variants. The write compiled with no order against blocks, and with no size. The follower also had two definitions of "the same item".
We were about to add five writes.

**What we chose.** [`Operation::access()`](../core/model/src/replication/access.rs) returns a small value with no default: a target, an action, whether there is a condition, a cost and a format.
Shards, items and subjects are functions of the target alone, so they cannot disagree. A block's description only borrows the block, and is the sum of its writes'.

| Option | Why not |
|---|---|
| Only forbid wildcard arms | A new write would answer the same question in many places. Clippy does not see `matches!` or `let ... else` either. |
| A description that holds lists of items and shards, made once and kept in the job | It allocates for every block. It goes stale when a placement moves a block's new ids, and a leader would have to make it again anyway. |
| A trait with one type for each command | The log's encoding is a frozen enum, so each command would still have an arm, and the model would have to know the store. |

We built none of those three, so these are reasons and not measurements.

**A trial.** We added `LINK.TOUCH` by [following the compiler](../docs/internals/tour.md#adding-a-write-command), and threw it away afterwards. The compiler stopped at 9 places in 7 server files, and at 3 in
the simulator. With the parser and the table of commands, the server gained 28 lines, and none was in routing, ordering, prefetch or limits. In three regions we pipelined 300 blocks that each added a link with an inverse,
each followed by a touch. All 600 sides had the touch's time. A cluster in format 10 refused the command.

**Wrong guesses.**

- We took the danger to be a new `Operation`. Most new writes are a new *edit*, which passed even the exhaustive matches, since those stopped at `Operation::Link { .. }`. The state machine would have ignored a new edit's
  condition, alone and in a block, and a backup would have recorded it as it was sent. So those matches now list every edit.
- We expected the simulator's fingerprint to stay. It changed, because a shard's queue now releases held writes client by client, where it released all objects before all links. With that one sort order put back,
  seeds 0 to 99 had their old fingerprint. No promise depends on that order.

The compiler cannot tell whether a description is true. [A test](../core/state/src/tests/access.rs) applies each of 14 writes after every pair of them, and compares the changes and refusals with the description.

**The cost.** The description is inlined, and a block's writes are no longer cloned to learn their subjects, their items or the rows to prefetch. We could measure no change in CPU time. These are microseconds for each write,
as the median and range of ten alternating runs. Each used `liana dev --regions a --survive nothing --followers 1 --threads 1` on four cores of a busy machine, with 1,000 writes in flight and Pareto-distributed keys.

| Write | Follower, 3edc2f50 | Follower, 8c568037 | Leader, 3edc2f50 | Leader, 8c568037 |
|---|---|---|---|---|
| `OBJ.PUT` | 5.8 (5.1-6.8) | 5.6 (5.2-6.7) | 6.2 (5.3-7.6) | 6.0 (5.5-7.0) |
| `LINK.ADD` with an inverse | 7.3 (6.4-8.4) | 7.2 (6.4-8.7) | 23.5 (20.0-28.9) | 23.9 (20.9-28.9) |
| In a block of 20 | 3.5 (3.2-3.9) | 3.4 (2.7-3.8) | 31.6 (27.5-38.4) | 31.5 (23.5-36.7) |

In four earlier runs of each, the new build's puts had been 4 to 6% slower, which is within that spread.
