# Two followers of one PostgreSQL answer each other's heartbeats

**It is fixed.**

**Found by** an independent test of the fixes to `liana follow`.

**How it showed.** With two mappings or two clusters following one database, an idle PostgreSQL committed eight empty transactions a second. With 1d5d46e6 it committed none.

**Cause.** [The witness of the log](follow-trusts-recreated-slot.md) needs a heartbeat after each transaction of the stream. Each command knows only its own heartbeats, and takes the other's for such a transaction.

**Fix.** A heartbeat's message says that it is one, and a command takes another's for its own. It is as good a witness, and its commit waits for no standby. `--wait`'s mark has no such content, so it still calls for a heartbeat. The rules of the witness are unchanged.

**Tests.** `two_commands_that_follow_one_database_do_not_answer_each_others_heartbeats`, and `two_follows_never_idle.py`.

**Cost.** PostgreSQL 14 must now send logical messages too, so [one of over 128 MiB](follow-stops-at-large-unmapped-value.md) calls for a new copy there as on later releases. The tests have only PostgreSQL 15.
