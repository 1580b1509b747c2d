# A recovered shard voted twice, and so outvoted another shard's refusal

**Status: fixed** from format 14 on. It changes what replicas decide, so format 13 keeps it.

**Who found it.** An independent test of where mechanisms cross, by reading.

**How it showed.** In a test of the state machine, a shard votes, goes back to a copy from before that, and is sent its `Prepare` again. The decider then has as many votes as pieces, and commits a block whose check fails.

**Cause.** The decider counts votes, and not voters, since each piece votes once. That is true only within one history.

**Fix.** A delivery names its source's history. When that changes, the decider first aborts each open attempt for which the source has voted. The opener makes another if it has time.

**Not chosen.** Votes could name their pieces, but the first vote would still count, although its locks are gone. The recovered shard could refuse the attempts from before its recovery, but only clocks could tell it which those are.

**Test.** `a_shard_that_votes_again_after_its_recovery_does_not_outvote_a_refusal`. It was not shown on real processes. The model of isolated blocks never delivers a row twice, and so has no rule for it.

**Cost.** One comparison for each delivery.
