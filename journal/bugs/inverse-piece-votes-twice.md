# After a recovery, a piece of inverses could vote twice, and complete a refused block

**It is fixed,** from format 14 on.

**Found by** the model of isolated blocks, in random race 62, once a recovered shard there was sent its `Prepare` again.

**How it showed.** A test of the state machine repeats it: the client of an isolated block gets `UNAVAILABLE`, and yet one of the block's inverse links appears. We have not staged it on real processes.

**Cause.** A decider counts votes, and forgets an abort after 3 s, since each piece votes only once. A recovered shard that gets its `Prepare` again also asks for its inverses again, so a shard that has lost nothing votes a second time.
If that shard's first vote had arrived just before, after the abort was forgotten, the two counted in the place of another piece's. To distrust the recovered shard's own votes does not cover this.

**Fix.** Such a vote names the shard that orders its writes. The decider keeps those names while the attempt is open, and aborts it at a second vote.

| Other idea | Why not |
|---|---|
| Demand a vote from each shard | It misses a piece that shares its shard with another. |
| Let a recovered shard refuse every `Prepare` that is older than its history | That goes by clocks, and one that is far ahead would stop the shard's isolated blocks. |
| Keep an abort until every shard has it | The `Prepare` comes from another outbox, and can be later still. |

**Tests.** `a_piece_that_a_recovered_shard_asks_for_again_does_not_complete_a_refused_block` fails without the fix, and the model without the rule `InversesVoteOnce`.

**Cost.** A new step and a new kind of row. A decider writes that row while an attempt with inverses waits for further votes.
