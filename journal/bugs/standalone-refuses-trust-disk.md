# A standalone server that waited for a mistyped leader refused the remedy

**Status: fixed.**

**How it showed.** A leader was added to a standalone server with a wrong address, and the server crashed. It then [waited for that leader](joining-leader-not-awaited.md), so it took no writes, and could not remove the leader.
Its log and the runbook named `--trust-disk`, but with that flag the server did not start.

**Cause.** The flag required `--cluster`, since a standalone server used to wait for nobody. The runbook has the operator change the command line first, but nothing enforces that.

**Fix.** [`liana serve`](../../cli/src/serve.rs) takes the flag without `--cluster` too.

**Test.** `a_standalone_server_that_has_kept_its_command_line_can_remove_a_mistyped_leader_after_a_crash`, which failed without the fix.

**Cost.** None.

**Review.** A standalone server was started on a deleted, a truncated and a corrupted write-ahead log, on deleted and corrupted tables, and on an old copy of its folder. Its answers were the same with the flag and without it.
The flag is not stored and has no environment variable, and each start with it logs a warning.
