# A new follower is told that recovered shards are lost

**It is open.** An independent test of the operator's tools found it, on real processes.

**How it shows.** A cluster was once recovered. A follower is added while its region's leader is down, the region is cut off, and that leader starts. The follower goes from answering 60 of 60 hits to refusing all of them as lost.

**Cause.** A leader [tells every stranger](recovered-catalog-reuses-epochs.md#with-a-silent-leader) that its recovered shards are lost, since only a lost config may have added that follower. But it may be the leader's own config that is behind.

**Test.** The expected failure `a_leader_that_has_missed_a_new_follower_does_not_call_its_recovered_shards_lost`.

**Considered, and not built.** The epochs cannot tell the two apart, since both followers are ahead. The notice could carry the shard's history, and a follower that is in that history could ignore it. A mistake there would serve lost data, where this only refuses.
