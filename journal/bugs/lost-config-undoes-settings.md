# A lost config undid the changes that were made after a recovery

**Status: fixed for the controller's settings and for drains. Other changes, and a fork's, are still dropped.**

**Found by** an audit of the journal, which [admitted it](../config-lineage.md#what-is-left). It was shown in the simulator.

**How it showed.** The catalog was recovered while a leader was away, and an operator then changed a setting and drained a region. The leader returned with a config of a higher epoch, carried it over, and both changes were gone.

**Cause.** The config was carried over whole.

**Fix.** [It takes the recovered config's settings and drains](../../core/model/src/cluster/lineage.rs). The recovery has given up its own.

**Test.** `a_config_that_is_carried_over_keeps_the_recovered_clusters_settings_and_drains`.

**Cost.** Two leaders that carry the same config over at different moments may have different settings under one version, until the catalog's next change.

## What is left

A home, an address, a weight, a pin, `copies` or `survive` may differ because either side has changed it, and no config records their common ancestor. To take the recovered one's would move shards back, or dial a node at an address that it has left.
If the recovered cluster has replaced a shard's voters for such a change, the leader stops instead. Otherwise the change is undone, as the expected failure `a_config_that_is_carried_over_keeps_a_home_that_the_recovered_cluster_has_changed` shows.
A fix needs a new field, for the epoch in which each value was last set. It was not built.

## A fork's changes

Restored first nodes that are cut off [cannot know that they are a fork](former-voters-elect.md#the-first-leaders-cannot-be-stopped), so they acknowledge a change of the config, as they do a write. After the heal they adopt the cluster's config, and nothing reports the change as lost.
To report it, the catalog would have to record which changes are an operator's, since the controller makes others on every idle fork. That needs a new row, and was not built.
The expected failure is `a_setting_that_a_forked_catalog_has_acknowledged_is_kept_or_stops_the_catalog`.
