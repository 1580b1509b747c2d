# A returning leader deleted the last copy of a lost shard, because the shard had moved away

**How it showed.** A leader was down while shards moved from it, and their new holders then lost their disks. It started, learned the config, and deleted its replicas (`moved_replica_deleted_though_last_copy`).

**Cause.** The config's record of an arrival was trusted, however old it was.

**Fix.** [A replica that has moved away](../../core/store/src/replica/replication/departure.rs) is deleted only if it is current and has applied the arrival, or if a holder has said within the last second that it is intact
and beyond both the arrival and this replica. Until then it stays as it is, and `liana recover` lists it.

**Tests.** `a_leader_that_was_down_through_a_move_deletes_its_replica_only_if_the_new_holders_still_have_the_shard`, and the planted defect `replica-deleted-on-old-arrival`.

**Cost.** Such a leader keeps the replica, and is not ready, until it reaches a working holder. A holder of an earlier release answers only on a new connection. A removed leader that missed the move stops with its
replicas still on its disk. No format changes.

**Review.** A reviewer read the change and reran its story and its script, and found nothing.
