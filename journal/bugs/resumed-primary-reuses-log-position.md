# A primary that was resumed from a snapshot gave two entries one term and index

Fixed in format 10.

**How it showed.** In a story, a primary committed a write and was resumed from an earlier snapshot of its memory. A peer [noticed](two-processes-one-voter.md), and the leader started again. It then applied another entry than the one that had been committed.

**Cause.** Before it was told, the process was still the primary of its term, and proposed an entry. Raft takes two entries with one term and index for the same. An old disk cannot cause this, since its replica needs a new term to propose anything.

**Fix.** A leader that starts again for this reason drops the unapplied entries that it has proposed in its present term. Another voter has each of them that was committed.

That was not enough if the process was restarted before any peer had noticed (`resumed_primary_that_restarts_keeps_its_entry`). Dropping such entries at every start would lose a write whose other copy is on an old disk.
So a restarted primary [sends their hashes to each peer](../../core/consensus/src/recovery/own_proposals.rs), and takes neither entries, votes nor a commit index from it until it has answered. It drops them if the peer has another entry in the same place.
A follower's reminder commits no proposal that is later than the reminder's version.

**Tests.** Two stories in `fencing.rs`, whose names begin with `a_primary_that_is_resumed`, and the planted defects `reverted-primary-keeps-entries` and `own-proposals-not-compared`.

**Cost.** Format 10 adds two messages. A primary that crashed with unapplied entries may catch up one heartbeat later.

**Review.** The author had left three cases. A reviewer reproduced each in `resumed_primaries.rs`, where a replica applied the wrong entry, and found two more:
[an answer went out of date](compared-proposals-go-stale.md), and [a primary that never restarted was not compared](resumed-primary-passes-third-voter.md).

## The second fix

- **The replica had entered a later term.** It knew its own entries by its vote, which a later term replaces. A candidate that had lost would also have taken the winner's entries for its own. The log's header now has the last term that the replica led.
- **The peer's log was truncated exactly at the last entry.** If that is the last entry that the peer has applied, it answers with the entry's time, which its state machine keeps. Otherwise a majority has gone on without the former primary, which drops its proposals and takes a snapshot.
- **The clock had gone back too, and a reminder committed the entry.** A seal now covers the entry's time, and a reminder commits a doubted proposal only if it has exactly that time.

The last two take entries of one term and index for the same if they were also proposed in the same microsecond.

**Tests.** A story for each, which failed before.

**Cost.** In format 10, a primary writes its log's header once more in each term, and a sealed position is eight bytes longer. A former primary may need a snapshot where the log would just have been long enough.
