# A sole voter that was once paused restarts at its first move

**It is open.** The simulator found it, in seeds 510001065 and 510003469 at 6c20c262.

**How it shows.** With `survive = "nothing"`, a shard begins to move long after all faults have healed. Its leader closes its connections and starts again, and writes get `UNAVAILABLE` for about a second.

**Cause.** A leader that was stopped for over 5 s [may have been resumed from a snapshot](resumed-snapshot-votes-unnoticed.md). Only a connection to a neighbour that has outlasted the stop ends that doubt.
A sole voter has no neighbour, so the doubt stays until a move gives it one, and it restarts then.

**Test.** The expected failure `a_sole_voter_that_was_once_paused_stays_up_when_its_shard_first_moves`.

**Rejected.** The leader could drop the doubt while it has no neighbour. But a snapshot from before the cluster grew has none either, and may have voted since.

**Without a pause.** In seed 640002789 at 1c1d8044, the leader had resumed from its proof with a clock 426 s behind. The right clock of its first neighbour then looked like lost time. The expected failure is `a_sole_voter_that_restarted_with_a_slow_clock_stays_up_when_its_shard_first_moves`.
