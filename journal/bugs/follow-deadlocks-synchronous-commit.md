# `liana follow` deadlocked PostgreSQL's synchronous commits

**Who found it.** An independent test of recent fixes.

**How it showed.** With `synchronous_standby_names = '*'`, PostgreSQL took the stream for its standby. A transaction that added a column to a mapped table and updated a row hung for 43 s, with the table locked.

**The cause.** Since [the fix for ids that were not unique](follow-ids-not-unique-for-a-while.md), the stream waited for a check of the catalog, which waited for the transaction's lock. The transaction keeps that lock until the stream confirms it.

**The fix.** The stream asks only whether the recorded indexes and checks are intact, in a session of its own, with a query that locks no mapped table. The transaction may still be invisible, so a catalog row counts as gone
once its `xmax` names a transaction that has not aborted. The stream then ends before it takes a row, which lets another standby confirm the commit.

**Not chosen.** Taking the rows before the check would delete items until the new copy ends. Confirming ahead of the checkpoint would skip changes after a crash.

**The tests.** [synchronous.rs](../../cli/tests/processes/follow/synchronous.rs).

**The cost.** One more session in PostgreSQL. A drop of the index that is later rolled back can restart the stream.

**With no other standby**, a commit that called for a new copy still hung: the next attempt waited for its lock, and a copy's slot waits for open transactions. If the commit that the stream has refused waits for a second,
the command now records that it needs a new copy. Until that ends, a temporary twin of the old slot [confirms all that it is sent](../../tools/postgres/src/source/old_slot.rs). A command that starts while such a commit waits says so, and needs `--copy-again`.
The tests are `a_commit_that_calls_for_a_new_copy_is_confirmed` and the two after it.

To confirm only during the copy failed, since the attempt never got so far. An independent test of the next version found two bugs. It copied for any waiting commit, even that of a named standby, and so overwrote Liana with a restored PostgreSQL.
And it kept the old slot itself, which a killed copy left behind.
