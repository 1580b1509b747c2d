# Former voters did not wait for a leader that was joining when they were copied

Fixed. The test is `outdated_configs::a_former_voter_waits_for_a_leader_that_was_joining_when_its_machine_was_copied`.

**How it showed.** All of a cluster's older leaders were copied as whole machines after a leader had been added, and before any shard had arrived there. A shard moved to it. The copies came back while they were cut off from it, and served a fork.

**Cause.** Restarted voters [waited for every settled leader](former-voters-elect.md#every-leader-must-be-heard), and one that had no shard yet was not settled. That was called undetectable, but the config names the leader, and no promise demands writes while it is down and most voters have restarted.

**Fix.** They [wait for every leader that is not leaving](../../core/consensus/src/recovery/outsiders.rs).

We rejected waiting only for a leader that has been given a shard, or has been heard from. Both leave a window. In one execution, a leader is added with `--no-wait`, and the sole voter restarts before that leader has ever run.
In the other the voter is copied at that moment, the leader starts and takes a shard, and the copy restarts while it is cut off. The disks, files and inputs are the same, so voters that serve in the first fork in the second.
With `--no-wait`, that window lasts as long as it takes to deploy a machine. Only the operator knows which execution it is, and says so with `--trust-disk`.

**Tests.** The story `a_former_voter_waits_for_a_leader_that_was_joining_when_its_machine_was_copied`, which failed without the fix. Two more stories and the process test
`a_standalone_server_that_restarts_before_new_leaders_run_can_remove_them_or_grow` show that a cluster still grows, and that a leader which never starts can be removed.
The story `restarted_voters_do_not_wait_for_a_leader_that_is_leaving` used to demand writes while a joining leader was down too, which is the bug, and no longer does.

**Cost.** No format changes. If most of a shard's voters restart after a leader has been added and before it runs, the shard takes no writes and no `FRESH` reads until it does.
To remove that leader then needs a restart with `--trust-disk`. Without a restart nothing changes. So [a standalone server that grows](../../docs/operate/runbook.md#grow-from-one-process-to-five-regions) now restarts before it adds a leader,
and `liana reconfigure` says to start new leaders first. The old order still works, with a pause of the writes from the restart until the new leaders run.

**Left.** Copies from before the leader was added [cannot know of it](former-voters-elect.md#every-leader-must-be-heard).

**Review.** The story fails without the fix, and the two executions hold. On real processes, a2adec98 was upgraded beside an added leader of that release with no shard, and took writes. After a power cut in the middle of a move to a leader that had never run,
reads went on, and writes resumed once that leader started. A dead leader's replacement was finished after a power cut, with `--trust-disk`. But [a standalone server refused that flag](standalone-refuses-trust-disk.md).
The changed story has dropped only the demand that was the bug. `waive_outsiders` and `restore_cluster_files` follow the new rule, and the latter now restores files in more cases.
