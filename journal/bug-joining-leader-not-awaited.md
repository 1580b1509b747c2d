# Former voters do not wait for a leader that was joining when they were copied

Open. The script is `stories/joining_leader_is_not_waited_for.py`.

**How it shows.** All of a cluster's older leaders are copied as whole machines after a leader has been added, and before any shard has arrived there. A shard moves to it. The copies come back while they are cut off from it, and serve a fork.

**Cause.** Restarted voters [wait for every settled leader](bug-former-voters-elect.md#every-leader-must-be-heard), and one that has no shard yet is not settled. That was called undetectable, but the config names the leader, and no promise demands writes while it is down and most voters have restarted.

**A fix to try.** Wait for every leader that is not leaving. But [a standalone server that grows](../docs/runbook.md#grow-from-one-process-to-five-regions) must restart at just that stage, and would then take no writes until the new leaders run, nor the command that removes a mistyped one.
So the steps of growing would have to start the new leaders first. Copies from a moment earlier, before the leader was added, fork in any case.
