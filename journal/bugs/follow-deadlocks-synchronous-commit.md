# `liana follow` deadlocked PostgreSQL's synchronous commits

**Who found it.** An independent test of recent fixes.

**How it showed.** With `synchronous_standby_names = '*'`, PostgreSQL took the stream for its standby. A transaction that added a column to a mapped table and updated a row hung for 43 s, with the table locked.

**The cause.** Since [the fix for ids that were not unique](follow-ids-not-unique-for-a-while.md), the stream waited for a check of the catalog, which waited for the transaction's lock. The transaction keeps that lock until the stream confirms it.

**The fix.** The stream asks only whether the recorded indexes and checks are intact, in a session of its own, with a query that locks no mapped table. The transaction may still be invisible, so a catalog row counts as gone
once its `xmax` names a transaction that has not aborted. The stream then ends before it takes a row, which lets another standby confirm the commit.

**Not chosen.** Taking the rows before the check would delete items until the new copy ends. Confirming ahead of the checkpoint would skip changes after a crash.

**The tests.** [synchronous.rs](../../cli/tests/processes/follow/synchronous.rs).

**The cost.** One more session in PostgreSQL. A drop of the index that is later rolled back can restart the stream.

## With no other standby

A commit still hung if it called for a new copy, or had locked a mapped table while the command was restarting: the next attempt waited for its lock, or could not see its change.
An independent test of the tools showed that for `REINDEX CONCURRENTLY` too.

If PostgreSQL can take the command for a standby, an attempt now waits for a lock for a second at most. After that, or after a commit that the stream has refused, it tries an empty commit.
If that hangs too, a stand-in, which was at first a temporary twin of the slot, [confirms all that it is sent](../../tools/postgres/src/source/stand_in.rs), until the stream begins or the copy ends.
The slot itself stays where it is, and the usual checks decide between streaming, copying and stopping.

The tests are `a_commit_that_calls_for_a_new_copy_is_confirmed` and the four after it. The cost is that those commits return before Liana has them.

| Attempt | Why it failed |
|---|---|
| Confirm only during the copy | The attempt never got so far. |
| Copy again for any waiting commit | An independent test showed that this overwrote Liana with a restored PostgreSQL. |
| Let the old slot itself stand in | A killed copy left it behind. |
| Look in `pg_locks` for a waiting commit with an exclusive lock | `REINDEX CONCURRENTLY` holds none, and most users cannot see what another's session waits for. |

## Without a slot

A first copy has no slot to make a twin of, and neither has one that starts over after a kill. PostgreSQL creates a logical slot only once the open transactions have ended, and a commit that waits for a standby is one.
We had believed that a physical stream, which needs no slot, needs a line of its own in `pg_hba.conf`. But a session for logical replication may start one. It has replaced the twin everywhere.
A command that has no slot starts it only if an empty commit hangs, so that it takes no real standby's place.

The tests are `a_copy_that_starts_over_confirms_a_waiting_commit`, which was the expected failure, and `a_first_copy_confirms_a_waiting_commit_that_has_locked_its_table`. The cost is that the stand-in is sent the whole log, and needs a server that allows a physical stream.
