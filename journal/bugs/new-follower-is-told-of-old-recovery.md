# A new follower is told that recovered shards are lost

**It is fixed.** An independent test of the operator's tools found it, on real processes.

**How it shows.** A cluster was once recovered. A follower is added while its region's leader is down, the region is cut off, and that leader starts. The follower goes from answering 60 of 60 hits to refusing all of them as lost.

**Cause.** A leader [tells every stranger](recovered-catalog-reuses-epochs.md#with-a-silent-leader) that its recovered shards are lost, since only a lost config may have added that follower. But it may be the leader's own config that is behind.

**Fix.** The notice [names the last history that is lost](../../core/protocol/src/peer/visitor.rs), which is the one just below the replica's. A follower already ignored the loss of an earlier history than its own, so this needs no new message or format.
The configs could not have told the two cases apart, since a shard can be recovered while the catalog is not.

**Tests.** `a_leader_that_has_missed_a_new_follower_does_not_call_its_recovered_shards_lost`, as a story and on real processes, where it was an expected failure. The planted defect is `recovered-history-called-lost`.

**Cost.** A follower that has never seen the shard has nothing to serve, and its refusal still says that the shard is lost.
