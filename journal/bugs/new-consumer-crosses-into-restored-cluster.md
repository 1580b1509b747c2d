# A consumer that had seen no change crossed into a restored cluster

It was found after [an earlier fix](feed-crosses-into-restored-cluster.md).

**A consumer whose positions were all 0** still crossed over. It missed nothing of the streams that it named, since a restore loads every row through the feed, but it never read the additional shards.
No node can refuse it: a new consumer of the restored cluster sends the same command, and must be answered. So while all of their positions are 0, the three clients and `liana changes` compare the cluster's id after each read,
at the cost of one `INFO`. Each client has the test "a reader that has seen no change does not cross into another cluster". A stock client must compare `cluster_id` itself.

**Review.** The argument holds: the server refuses every position that the old cluster can have given out, except 0. `liana changes` had no test, and now has `the_command_does_not_cross_into_another_cluster_although_it_has_seen_no_change`.
