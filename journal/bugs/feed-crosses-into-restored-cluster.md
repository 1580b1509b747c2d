# Consumers of the feed crossed into a restored cluster, with a gap and no `TRIMMED`

**How it showed.** A backup was restored at the old cluster's address. Running consumers went on from their positions, kept objects that no longer existed, and never read the additional shards.

**Cause.** A position is only a version, and a shard that had never been recovered accepted any.

**Fix.** A restored shard, like a recovered one, accepts only 0 and the positions at or just before its own changes. It knows that it is restored from its ids, which the restore moves up to the clock before it writes anything, so no format is needed. Every shard also refuses a version from before its history began, which covers a new cluster that is filled in another way. That rule alone would have missed a standby that is older than the consumer's position.

**Test.** `a_restored_cluster_neither_hands_out_the_old_ids_nor_accepts_the_old_feed_positions`, and `a_new_cluster_at_the_same_address_refuses_the_old_clusters_positions`.

**Cost.** In a restored cluster, a consumer that is behind costs one more row read for each page, and positions that no change has had are refused.

**Review.** A reviewer restored one backup three times at one address. Each cluster refused every position that was tried of its predecessors, 240 in the end, including those of the restored ones.

**Review.** A second reviewer opened a new reader on a client that had outlived its cluster. It [missed the additional shards](new-reader-has-old-shards.md), which is now fixed.

**Review.** A third reviewer restored a backup under three readers of the Rust client: one after the backup, one at it, and one at the start. Each got `Trimmed`, and an old cursor was refused.

**Found later.**

- [A consumer that had seen no change crossed into a restored cluster](new-consumer-crosses-into-restored-cluster.md)
