# Reads were stale while voters that had lost their commit index elected a primary

**Status: fixed.**

**Found by** a review of what the journal admits, and then shown on real processes by an independent test.

**How it showed.** Region c missed a write, and the other two lost power just after it. Everything healed, with one leader on slow syncs. c served the old value until 9 s later with syncs of 400 ms, and 23 s with syncs of 1 s.

**Cause.** Reads were held while the slow leader was silent. Once it answered, every voter reported c's own position, because the commit index is not synced. So nothing seemed to be newer, until the election ended.
A second cause showed when the first had been fixed, and the script still got the old value for a second. The new primary sent the commit index that it had inherited, which was above c's and below the write. c took any risen index for the latest, and said that it was current.

**Fix.** [Reads are also held](../../core/source/src/contacts.rs) while a shard has no current replica, some voter is recovering, and every fault seems to have healed: no voter's machine refuses dials, each voter's region is heard, and no region is away. A region that is cut off does not hear the others, so promise 7 is kept.
And [a commit index dates a replica](../../core/consensus/src/ready.rs) only if its entry is of the primary's own term, as for Raft's reads.

| Option | Why not |
|---|---|
| A restarted voter reports its last entry. | It needs a new message, so it would not work during an upgrade. It would spare few holds, since an unapplied entry has no version yet, and a log often ends in one. |
| Hold whenever a voter is recovering. | One dead leader and one restart would stop the third region's reads for good. |
| Look only at the shard's voters (the first design, bf1c23cb). | They await every node, so [one dead leader stopped cached reads for good](cached-reads-refused-while-voters-await-dead-leader.md). |
| Sync the commit index. | A second sync before each acknowledgment. |

**Test.** `a_follower_refuses_while_voters_that_have_lost_their_commit_index_are_slow_to_elect`, which catches *restarted-voters-position-trusted*, `a_new_primary_that_has_committed_nothing_makes_no_replica_current`, which catches *inherited-commit-index-is-current*, and `promises/stale_after_voter_loses_commit_index.py`.

**Cost.** If a shard has had no current replica for 3 s, its hits wait for the end of such an election, or get `OVERLOADED`, even if the follower lacks nothing. It cannot tell.
