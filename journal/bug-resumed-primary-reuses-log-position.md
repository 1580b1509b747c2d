# A primary that was resumed from a snapshot gave two entries one term and index

Partly fixed. It is open if the process is restarted before any peer has noticed (`resumed_primary_that_restarts_keeps_its_entry`).

**How it showed.** In a story, a primary committed a write and was resumed from an earlier snapshot of its memory. A peer [noticed](bug-two-processes-one-voter.md), and the leader started again. It then applied another entry than the one that had been committed.

**Cause.** Before it was told, the process was still the primary of its term, and proposed an entry. Raft takes two entries with one term and index for the same. An old disk cannot cause this, since its replica needs a new term to propose anything.

**Fix.** A leader that starts again for this reason [drops the unapplied entries that it has proposed](../core/store/src/raft/node.rs) in its present term. Another voter has each of them that was committed.

**Tests.** `a_primary_that_is_resumed_from_a_snapshot_is_noticed_by_a_peer_that_lost_power_just_after_its_last_entry`, and the planted defect `reverted-primary-keeps-entries`.

**Cost.** None.
