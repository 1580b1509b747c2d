# A fork that had added a node took writes for ever

**Status: fixed.**

**Found by** an independent test of the bugs that only prose admitted.

**How it showed.** A grown cluster's first nodes were restored and cut off, and an operator added a follower to them. 30 s after the heal both branches took writes, and both statuses said "healthy". A recovery long before, and forty changes of a setting, did the same. A leader that did stop took writes again after its next start.

**Cause.** A leader dropped a stranger's config unless that had all of its own nodes. Any recovery, however old, exempted a shard from [the stop](fork-overtakes-config.md). And the stop was only in memory.

**Fix.** [One function](../../core/model/src/cluster/rivals.rs) compares two configs of which neither succeeds the other.

- A side stops if the other has given shards to leaders that it does not have. If both have, the side whose first change of voters came later is the restored one.
- A recovery exempts it only if the configs had parted by then, and the other's catalog has not been recovered since.
- A leader that stops leaves a marker in its data folder, and [posts the other config](../../server/node/src/admin/forks.rs) to every node of its own. Each judges for itself. The newer leaders know only the shared nodes, so the added ones would otherwise go on.
- A removed node that runs is now sent the config whatever its epoch, since no leader dials it.
- A node that is offered such a config reports that for ten seconds, and `liana status` fails on either side.

**Attempts that failed.** The first version stopped a leader only for a shard that it served. The test with an added leader showed the gap: the fork had moved that very shard away from the one leader that the other side knew.
That version also had the other nodes take the stopping leader's word, so one stale leader could have stopped a recovered cluster.
The first rule for recoveries, that any later change of the other config outranks one, [stopped a live cluster](leftovers-stop-recovered-cluster.md).
We did not build marking the fork's shards as lost. The status would advise `liana recover`, which would start the second branch again.

**Tests.** `a_fork_that_has_added_nodes_stops_as_a_whole`, `a_fork_stops_although_its_shards_were_recovered_before_the_cluster_grew`, the two older tests beside them, which now demand more, and the unit tests in `rivals.rs`.
The script `fork_with_added_node_serves_for_ever.py` now also restarts the fork out of reach.

**Cost.** No format changes, and nothing runs unless such a config is offered. The fork's followers exit too. To keep the fork, an operator must delete a file on each of its leaders.

**What is left.** A node that is down or cut off when the config is posted is not told, and the fork's added leaders go on if they are a majority among such nodes. Their status fails, since the first leaders are down.
If the fork has removed all of the shared nodes, the sides never meet. The dates only choose the side: with wrong clocks neither may stop, and the status then fails.
