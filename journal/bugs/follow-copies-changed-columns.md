# `liana follow` took changed columns during a copy that it had begun by itself

**It is fixed.**

**Found by** an independent test of the tools.

**How it showed.** A schema migration widened a column, which began a new copy. Its next step renamed a column and added `password_hash`. The command overwrote every object in that shape, where it should have stopped.

**Cause.** The checkpoint of a copy did not describe the tables, so the next attempt had nothing to compare them with.

**Fix.** It keeps the last whole copy's description. A copy that nobody has asked for makes the stream's checks against that, before it changes anything and again in its snapshot.

**Test.** `columns_that_change_during_a_copy_that_nobody_has_asked_for_stop_it`.

**Cost.** None.
