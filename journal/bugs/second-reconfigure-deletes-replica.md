# A second reconfiguration deleted a region's only replica before the new one had any data

**How it showed.** A region's leader was being replaced by one that had never run. A second change redirected the same shards, the command printed "Done", and the old leader deleted its replicas
(`second_reconfigure_deletes_replica_early`).

**Cause.** An arrival does not wait for the nodes in `Placement::from`, so that one dead holder does not block every move. A redirection put all holders there, the empty ones too.

**Fix.** When a moving shard is redirected, a node of the new target stays in `from` only if it was there, and in the target, all along. That also covers a node that leaves the target and returns.

**Test.** `a_node_that_never_had_the_shard_is_awaited_however_often_the_move_is_redirected`.

**Cost.** A move that is turned back waits for the holder to which it returns. No format changes.

**Review.** An independent reviewer tried every series of four targets over three learners. As long as some node stays in the group, no empty node passes for a holder.
If a shard leaves all of its nodes, is turned back, and is then given all of them at once, an empty learner is not awaited. That arrival deletes no replica. The script holds.
