# A region that was cut off refused a proxy's clients what others had seen

**Status: open where the follower had no detour.**

**Found by** [the check of the promises through a proxy](../proxy.md#no-going-back).

**How it showed.** After a fallback, a new client of `liana proxy` was refused an object whose deletion another client had seen. A writer was refused its own write, and the other items of that slot.

**Cause.** The proxy's clients share its connections, and so their seen versions. It also demands a version of a whole slot with `UPTO`, which a follower compared with the shard's watermark.

**Fix.** The follower [knows which items changed on its detour](../../core/follower/src/fallback/detour.rs), and [keeps those](cut-region-refuses-http-after-missed-change.md). So `UPTO` a version that it had reached becomes a demand on the one item.
The same knowledge spares the unchanged items of a connection whose seen versions have overflowed into floors. An object that was overdue by the detour's end counts as changed.

**Tests.** `a_connection_is_not_refused_for_what_another_has_seen`, `a_writer_is_answered_its_own_write_and_the_other_items_of_that_slot`, and `after_a_fallback_upto_binds_only_the_item_that_is_read`, which catches *changed-item-passes-for-unchanged*.

**Cost.** The detour's record, of up to 272 KiB for a shard, stays until the follower has caught up.

**What is left.** A follower that has started since the replica stopped has no such record, and the record's filter fills up after tens of thousands of changed items. Nor can it vouch for a version that only another follower had reached.
Only an exact record of each client's items in the proxy would help there, and that has no bound.

To begin a detour with a restarted follower's first stream would not help either. `UPTO` demands the item as of a later version than the replica's, and the item may have changed before that stream opened. Nothing in the region shows whether it did.

**Not tried.** The remote source does know. A restarted follower could ask it for a replay from the local replica's position, and begin a detour there.
