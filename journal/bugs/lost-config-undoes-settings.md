# A lost config undid the changes that were made after a recovery

**Status: fixed for the controller's settings and for drains, and [in format 14](#every-other-change) for the other changes. A fork's are still dropped.**

**Found by** an audit of the journal, which [admitted it](../config-lineage.md#what-is-left). It was shown in the simulator.

**How it showed.** The catalog was recovered while a leader was away, and an operator then changed a setting and drained a region. The leader returned with a config of a higher epoch, carried it over, and both changes were gone.

**Cause.** The config was carried over whole.

**Fix.** [It takes the recovered config's settings and drains](../../core/model/src/cluster/lineage.rs). The recovery has given up its own.

**Test.** `a_config_that_is_carried_over_keeps_the_recovered_clusters_settings_and_drains`.

**Cost.** Two leaders that carry the same config over at different moments may have different settings under one version, until the catalog's next change.

## Every other change

A home, an address, a weight, a pin, `copies` or `survive` may differ because either side has changed it, and no config recorded their common ancestor. To take the recovered one's would move shards back, or dial a node at an address that it has left.

**Fix.** The ancestor is not needed. In a history that a recovery has begun, each edit [records the settings that it changes](../../core/model/src/cluster/amendments.rs), with its config's version. A config that is carried over takes each setting whose record is later than its own.
If the result is not valid, as with three copies on leaders that the lost config has removed, or a pin in another group, the leader stops, as it does for a removal.

Reading showed a second way to lose a change, which the first fix had too. The leader may carry its config over from a recovered config that is not the latest, and the result then outranks the latest by its epoch.
So the controller now has the catalog commit a carried-over config at once, and the catalog adds the changes that its last config has and that one lacks.

| Option, neither built | Why not |
|---|---|
| Stop the leader if the recovered cluster has made any change. | Its config may be the only one that knows where a shard has moved. |
| Let each leader merge the two configs whenever it meets both. | Gossip sends only the later config, and two leaders could give different results one version. |

**Tests.** `a_config_that_is_carried_over_keeps_a_home_that_the_recovered_cluster_has_changed` was the expected failure. `a_config_that_was_carried_over_before_a_change_does_not_undo_it` fails if the controller does not run, and the unit tests try each kind of edit.

**Cost.** A new field of the config, in format 14, with about 80 bytes for each setting that has been changed since a recovery of the catalog. Other clusters' configs do not change.

**What is left.** In the second case the change is undone for about a second, until that commit, and for good if the two configs cannot be joined. A node that the recovered cluster has added in that moment is not joined either.
A command that changes nothing in the recovered config records nothing, so the lost config's value then stands.

## A fork's changes

Restored first nodes that are cut off [cannot know that they are a fork](former-voters-elect.md#the-first-leaders-cannot-be-stopped), so they acknowledge a change of the config, as they do a write. After the heal they adopt the cluster's config, and nothing reports the change as lost.
To report it, the catalog would have to record which changes are an operator's, since the controller makes others on every idle fork. That needs a new row, and was not built.
The expected failure is `a_setting_that_a_forked_catalog_has_acknowledged_is_kept_or_stops_the_catalog`.
