# `--may-stop` refused every node once all disks were nearly full

**Found by** an independent test of an operator's work. The runbook's remedy is a rolling restart, which could then never begin.

**Cause.** [An earlier fix](may-stop-counts-full-disks.md) demanded a majority of voters with room, even of a shard that had none before the stop.

**Fix.** That is demanded only of a shard that has one now, and the refusal names the disks. Any other needs a plain majority. That costs nothing.

**Test.** Two more cases in `a_node_may_stop_only_if_a_majority_of_current_voters_that_reach_each_other_is_left`.
