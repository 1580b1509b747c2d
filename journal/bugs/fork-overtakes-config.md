# A fork whose config had overtaken the cluster's served for ever

**It is fixed.** We found it by staging a suspicion from an independent reading of the documents.

**How it showed.** A grown cluster's first nodes were restored and cut off, and an operator changed their config more often than the growth had. After the heal they went on serving their own branch, and reported good health.

**Cause.** A leader asks an unknown leader only for a config with a higher epoch. Here the fork had the higher one, so it refused the newer leaders as strangers. Its own config could not spread, since it lacked their names.

**Fix.** A leader [asks for the stranger's whole config](../../core/protocol/src/peer/visitor.rs). A config names every node of all earlier ones, so if that one has all of the leader's nodes and more, but no higher epoch, the leader is on a fork. If some of those are voters, it stops, keeps its folder, and says why.
That request also ends a second fault that we saw in the code: the stranger could answer with a difference between configs, which the leader ignored.

**Test.** `a_restored_leader_whose_config_has_overtaken_the_clusters_stops_when_a_newer_leader_reaches_it`, which fails with the program of a11d24e7.

**A bug of this fix.** An independent test of it restored a cluster on purpose, and recovered it. A forgotten leader then booted, and every other leader stopped. A leader now stops only for a shard that it serves, and that no operator has recovered.
The test is `a_forgotten_leader_does_not_stop_a_cluster_that_was_recovered_without_it`. So a fork of shards that were recovered long before goes unnoticed.

**Cost.** A whole config is sent in place of a difference.

**What was left.** The stop was not saved, and a fork that had added nodes or had once been recovered went on. [A later fix](fork-with-added-node-serves.md) ends those.
A fork's changes of the config are dropped when it adopts a later one. They are no client's writes, and the controller makes them by itself, so to stop the catalog for them would stop it for every idle fork.
