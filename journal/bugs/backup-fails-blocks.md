# A backup made blocks fail

**It is fixed** from format 10 on, where a backup makes no write wait.

**How it showed.** In `backup_makes_blocks_fail.py`, 36 of 409 blocks failed during four backups. A command that was killed could also leave the pause in force for 30 s.

**Cause.** A backup paused the blocks that span shards for ten round trips: four to drain the outboxes, four more for the inverses if a purge was unfinished, and two to open its views. A block needs six more, and has 4.2 s.

**The first fix** opened the views while the outboxes drained, and had each shard watch for signs that this was too early. That paused blocks for four round trips, so `backup_sheds_blocks_between_distant_regions.py`
still saw refusals at 450 ms. Its rules also needed three corrections, the last for [a lost link](backup-lacks-retyped-link.md). Any pause only moves the distance at which blocks fail.

**Fix.** The shards take a [Chandy-Lamport snapshot](../../core/model/src/replication/cut.rs). Every delivery names its source's latest cut, and a shard opens its view before it applies one from a later cut. A row that crosses
the cut the other way is recorded by its destination, and [the tool redoes it](../../tools/data/src/backup/late_writes.rs) on the view's rows. We had rejected this design because the sender cannot know the id that a part's `OBJ.ADD`
will get. The destination does know it. The watch, and the kind of outbox row that it needed, are gone.

The pause remains for the older formats. It lasts 3 s and is renewed each second, and a block that has waited gets `OVERLOADED` and not `UNKNOWN`.

**Tests.** `a_backup_makes_no_block_or_purge_wait_at_any_of_its_steps` holds the tool still at each step while it makes those writes, so it fails for a pause of any length. `backup_cut.rs` and `core/state/src/tests/cut.rs`
stage the races. `backup_random.rs` takes backups under random purges, retypes, blocks and adds, in both ways, and compares each restored graph with all that the promise allows. Each of these was switched off in turn, and a
test then failed: the marker on deliveries, the redo, the late inverses, and the cut as a whole.

**Cost.** In format 10: two numbers in each delivery, two admin commands, an outcome and a row. A replica holds a cut's late writes for a minute, all but the last megabyte on its disk. The backup's own format is unchanged.

**Review.** Twelve clients sent blocks with `OBJ.ADD`s and large retypes, and relayed writes behind them, while up to three backups ran at once. Each of 120 backups had whole blocks and every earlier write: in a cluster of the last release,
in format 9, while format 10 was finalised, while leaders were killed or frozen, and while a leader was replaced. A follower's key cannot open a cut or send a marker, by reading. Two bugs were found:
[the pause was still the last resort](backup-falls-back-to-pause.md), and [a recovery could go unnoticed](backup-overlooks-second-recovery.md).
