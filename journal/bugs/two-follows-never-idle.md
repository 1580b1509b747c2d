# Two followers of one PostgreSQL answer each other's heartbeats

**Open.** Nothing is lost.

**Found by** an independent test of the fixes to `liana follow`.

**How it showed.** With two mappings or two clusters following one database, an idle PostgreSQL committed eight empty transactions a second. With 1d5d46e6 it committed none.

**Cause.** [The witness of the log](follow-trusts-recreated-slot.md) needs a heartbeat after each transaction of the stream. Each command knows only its own heartbeats, and takes the other's for such a transaction.

**The fix to try.** Give heartbeats a content of their own, and count another command's only by its bytes. `--wait`'s mark must still call for a heartbeat, and so must a commit that waits for the command as its synchronous standby.
We kept the witness meanwhile, since the loss that it prevents is worse.

**Test.** `two_follows_never_idle.py` is an expected failure.
