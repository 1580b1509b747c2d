# A primary that was resumed from a snapshot gave two entries one term and index

Fixed in format 10, apart from three narrow cases that have no script yet.

**How it showed.** In a story, a primary committed a write and was resumed from an earlier snapshot of its memory. A peer [noticed](bug-two-processes-one-voter.md), and the leader started again. It then applied another entry than the one that had been committed.

**Cause.** Before it was told, the process was still the primary of its term, and proposed an entry. Raft takes two entries with one term and index for the same. An old disk cannot cause this, since its replica needs a new term to propose anything.

**Fix.** A leader that starts again for this reason drops the unapplied entries that it has proposed in its present term. Another voter has each of them that was committed.

That was not enough if the process was restarted before any peer had noticed (`resumed_primary_that_restarts_keeps_its_entry`). Dropping such entries at every start would lose a write whose other copy is on an old disk.
So a restarted primary [sends their hashes to each peer](../core/store/src/replica/recovery/own_proposals.rs), and takes neither entries, votes nor a commit index from it until it has answered. It drops them if the peer has another entry in the same place.
A follower's reminder commits no proposal that is later than the reminder's version.

**Tests.** Two stories in `fencing.rs`, whose names begin with `a_primary_that_is_resumed`, and the planted defects `reverted-primary-keeps-entries` and `own-proposals-not-compared`.

**Cost.** Format 10 adds two messages. A primary that crashed with unapplied entries may catch up one heartbeat later.

**Left.** The entries pass uncompared if the replica has entered a later term between proposing them and restarting, or if the peer's log is truncated exactly at the last of them.
A reminder commits one if the resumed machine's clock had gone back too, and had not been corrected.
