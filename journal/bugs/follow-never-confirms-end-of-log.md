# `liana follow` never confirms the end of PostgreSQL's log

**Open.** Nothing is lost.

**Found by** an independent test of the fixes to `liana follow`.

**How it showed.** In two ways, neither of which 1d5d46e6 has:

- A command that was caught up and then frozen held PostgreSQL's fast shutdown for 40 s, during which it refused all clients. It had taken 0.1 s.
- PostgreSQL 17's `pg_upgrade` refused the slot, as one that "has not consumed the WAL yet". It passed after `--finish`.

**Cause.** The slot stays before [its witness](follow-trusts-recreated-slot.md), and both a clean shutdown and `pg_upgrade` ask for a slot that has reached the end. No fix has been tried. We kept the witness, since the loss that it prevents is worse.

**Test.** `paused_follow_delays_shutdown.py` is an expected failure. `pg_upgrade` has none, since the tests do not have PostgreSQL 17.
