# Leftovers that nobody used stopped a recovered cluster

**Status: fixed.** No release had it.

**Found by** an independent test of [the stop of a fork](fork-with-added-node-serves.md), which had caused it.

**How it showed.** A grown cluster was put back to its first region, recovered with `--restored`, and given a follower. Two leaders that had been given up were started.
About 20 s later every node of the live cluster had exited, and its leader was marked as forked.

**Cause, and the design that failed.** The stop had to tell a recovery that gives up the other branch from one that both branches share. Its first rule was that a recovery counts only if the other config has not been changed since.
That took any change for a sign of use. But the leftovers elected a controller, which recorded by itself that the first leader was away.

**Fix.** [The rule](../../core/model/src/cluster/rivals.rs) now goes by when the configs parted, which no later change moves. That is no later than the other's first unknown change of voters, or its last change.
If the other lacks a recovery of the catalog, they parted before that. Only a later recovery of the other's catalog outranks a recovery made after the parting.

**Not built.** An operator's later edit could outrank a recovery too. A config records neither who made a change nor when, so that would need a new format.

**Tests.** `a_recovered_cluster_goes_on_although_the_controller_of_its_leftovers_changes_their_config`, a unit test in `rivals.rs`, and the script `idle_leftovers_stop_recovered_cluster.py`.

**Cost.** A fork that an operator has recovered is no longer stopped by the other side's edits. Both go on, and the status fails, as it did before if nobody changed the config. Nothing runs unless a rival config is offered.

**What is left.** By reading: if only shards were recovered and not the catalog, and the leftovers had changed no voters before that, their later changes still date the parting too late.
The tester also saw once that such leftovers make the recovered shards lost if no node has been added, also with 1d5d46e6. We have not looked into that.
