# A restore after an empty recovery restored nothing

**It is fixed.**

**Found by** an independent test of the operator's tools.

**How it showed.** With the continuous backup still running, the runbook's `recover --all --empty` and `restore` gave 0 of 1,000 objects, and exited with 0.

**Cause.** The backup took the recovery for a gap, and saved the emptied cluster. That was then the latest state.

**Fix.** Without `--until`, a restore that follows a gap prints the last time before it, and refuses if the latest state is empty. To refuse after every recovery would break the promise that a restore takes the latest.

**Test.** `a_restore_does_not_take_the_empty_state_that_follows_a_recovery`.

**Cost.** None. If clients have written since the recovery, that cluster is not empty and refuses the restore, and another gets the latest state, with the warning.
