# A move after a recovery left a leader unready

**It is fixed.** An independent test of the operator's tools found it, on real processes.

**How it showed.** A shard moved away from a leader that still had a superseded copy of it. That leader's `/ready` gave 503, and `liana status` failed, until it restarted or the copy was discarded.

**Cause.** A replica is kept as long as its quarantined copies are, and gets no more entries. The report left it out only after a restart, when it no longer answers reads.

**Fix.** The report [says that a replica has left](../../core/leader/src/report.rs) if it is neither a holder nor current, and it then does not count as in use. `/ready` does not go by the report, and gave 503 until it was given the same rule.

**Test.** `a_leader_is_healthy_after_a_shard_has_moved_away_from_its_superseded_copy`, which fails with the program of 1c1d8044, and `move_after_recovery_leaves_leader_unready.py`, which fails with that of d8c3579b.

**Cost.** One optional field in a node's HTTP report.

## What is left

By reading, a bulk load still calls that replica behind, and refuses until the copy is discarded. The replica could still answer a read, so that check was not loosened.

That breaks no promise: a load is refused before it changes anything, as it is while any node cannot confirm.
