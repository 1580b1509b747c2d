# `--may-stop` counted an idle voter whose disk hung

**Found by** an independent test of the operator's tools.

**How it showed.** One of three voters had no primary and no writes, and its disk hung. Twelve seconds later `liana status` passed, and so did `--may-stop` for a second voter. That stop ended every shard's writes.

**Cause.** An idle replica stays current by heartbeats, which need no disk. The leader's own tests of its disk reached only the controller.

**Fix.** A leader reports its longest wait for the disk in the last 7 s. From 5 s, `liana status` fails, and `--may-stop` does not count the leader. From 2 s, at which a busy voter is no longer current either, it counts only for a shard that has no majority of quicker voters even now.

**Tests.** `no_voter_may_stop_beside_an_idle_one_whose_disk_hangs`, which fails without the fix, and four more cases in `a_node_may_stop_only_if_a_majority_of_current_voters_that_reach_each_other_is_left`.

**Cost and limits.** Both commands go on failing for up to 7 s after the disk has recovered. A hang is unknown for its first 3 s, and on a leader that runs the release of format 11.
