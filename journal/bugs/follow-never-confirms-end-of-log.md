# `liana follow` never confirms the end of PostgreSQL's log

**The shutdown is fixed, and `pg_upgrade` is open.** Nothing is lost.

**Found by** an independent test of the fixes to `liana follow`.

**How it showed.** In two ways, neither of which 1d5d46e6 has:

- A command that was caught up and then frozen held PostgreSQL's fast shutdown for 40 s, during which it refused all clients. It had taken 0.1 s.
- PostgreSQL 17's `pg_upgrade` refused the slot, as one that "has not consumed the WAL yet". It passed after `--finish`.

**Cause.** The slot stays before [its witness](follow-trusts-recreated-slot.md), and both a clean shutdown and `pg_upgrade` ask for a slot that has reached the end.

**Fix.** A stream's report has three positions. The slot follows the flushed one. A shutdown goes by that too, but by the received one if the report names nothing as flushed. So an idle command follows each confirmation with such a report, which leaves the slot and its witness alone.

**Tests.** `a_caught_up_command_leaves_a_shutdown_nothing_to_wait_for_and_keeps_its_slot_before_the_witness`, and `paused_follow_delays_shutdown.py`.

**Cost.** Four more small messages a second, and `pg_stat_replication.flush_lsn` is null while the command is idle.

**What stays.** PostgreSQL takes no stream without a flushed position for a synchronous standby, so a command that may be one sends no such report.
`pg_upgrade` wants a slot with nothing left to send, and the witness is just that which is left. We kept it, since the loss that it prevents is worse. The expected failure is `a_caught_up_command_leaves_its_slot_nothing_to_send_as_pg_upgrade_demands`, since the tests do not have PostgreSQL 17.
