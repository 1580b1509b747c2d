# A backup made blocks fail

**It is partly fixed.** From format 10 on, no block fails during a backup's first attempt at round trips of 280 ms. Some are still shed between more distant regions, and when a backup needs a second attempt.

**How it showed.** In `backup_makes_blocks_fail.py`, 36 of 409 blocks failed during four backups. A command that was killed could also leave the pause in force for 30 s.

**Cause.** A backup paused the blocks that span shards for ten round trips: four to drain the outboxes, four more for the inverses if a purge was unfinished, and two to open its views. A block needs six more, and has 4.2 s.

**Fix.**

- The first attempt opens its views while the outboxes drain, and pauses blocks for four round trips. By the triangle inequality, the parts reach their shards' logs before the views do. The backup does not rely on that: each shard
  [watches its cut](../core/store/src/state/cut.rs), and reports a part that came after the view, or the inverse of a block's write that adds a link again which the view shows as being purged. The backup then starts again in the old way.
- Every pause lasts 3 s, and is renewed each second. This needs no format.
- A block that has waited is sent only if its round trips still fit, so it gets `OVERLOADED` and not `UNKNOWN`.

**What is left.** `backup_sheds_blocks_between_distant_regions.py` shows the refusals at 450 ms. They also come if the first attempt fails, as when blocks keep adding purged links again, or add links to an id that has a large purge. No pause at all would need a
Chandy-Lamport snapshot, in which the backup redoes the parts that were in flight. We did not build that: it cannot know the id that a part's `OBJ.ADD` will get.

**Tests.** `core/store/src/state/tests/cut.rs`, and the process tests of backups under blocks and purges, which now take the new path. No test that CI runs measures the length of the pause.

**Cost.** Two admin commands, a row and a kind of outbox row in format 10. A backup whose first attempt fails takes a few seconds longer, and pauses blocks twice.

**Review.** The first attempt could save half of a purge. It counted each shard's writes from that shard's pause, which a failover can delay until after other shards' views. A purge in
that gap spoiled no cut, and the backup lacked the object but kept 492 of its 1,000 links. The counts are now also read on every shard before any view opens, and must not change
(`a_backup_holds_no_half_of_a_purge_that_runs_while_its_shard_is_late_to_pause`). That takes no further round trip. Three of the tests in `cut.rs` fail once the shard stops watching, and the fourth is their control.

Nor did the cut watch for a purge's deletes. One could reach the shard that orders its link after that shard's view, and its inverse could return before the other view. The backup then held a link that had been cleared before it began.
Such a delete now spoils the cut, as a part does. On real processes, 47 backups under pipelines of blocks, purges and ten killed leaders held no partial block.
