# Consumers of the feed crossed into a restored cluster, with a gap and no `TRIMMED`

**How it showed.** A backup was restored at the old cluster's address. Running consumers went on from their positions, kept objects that no longer existed, and never read the additional shards.

**Cause.** A position is only a version, and a shard that had never been recovered accepted any.

**Fix.** A restored shard, like a recovered one, accepts only 0 and the positions at or just before its own changes. It knows that it is restored from its ids, which the restore moves up to the clock before it writes anything, so no format is needed. Every shard also refuses a version from before its history began, which covers a new cluster that is filled in another way. That rule alone would have missed a standby that is older than the consumer's position.

**Test.** `a_restored_cluster_neither_hands_out_the_old_ids_nor_accepts_the_old_feed_positions`, and `a_new_cluster_at_the_same_address_refuses_the_old_clusters_positions`.

**Cost.** In a restored cluster, a consumer that is behind costs one more row read for each page, and positions that no change has had are refused.

**Review.** An independent reviewer ran the Python reproduction again, and it held. No new attack was tried.

**A consumer whose positions were all 0** still crossed over. It missed nothing of the streams that it named, since a restore loads every row through the feed, but it never read the additional shards.
No node can refuse it: a new consumer of the restored cluster sends the same command, and must be answered. So while all of their positions are 0, the three clients and `liana changes` compare the cluster's id after each read,
at the cost of one `INFO`. Each client has the test "a reader that has seen no change does not cross into another cluster". A stock client must compare `cluster_id` itself.

**Review.** The argument holds: the server refuses every position that the old cluster can have given out, except 0. `liana changes` had no test, and now has `the_command_does_not_cross_into_another_cluster_although_it_has_seen_no_change`.
