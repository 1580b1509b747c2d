# A copy that was killed while it waited for a transaction kept its slot

**It is fixed, from PostgreSQL 14 on.** The full test run found it.

**How it showed.** `a_copy_that_is_killed_while_it_stands_in_for_a_standby_leaves_no_slot` passed only if the kill came before the slot was asked for.

**Cause.** A session that is creating a slot waits for the open transactions, and does not read its socket meanwhile. So its temporary slot lasted as long as they did.

**Fix.** That session sets `client_connection_check_interval`. The test now kills the command only once the slot exists.

**Cost.** PostgreSQL polls one socket every 5 s. An older server, or one on Windows, keeps the slot until the transactions end.
