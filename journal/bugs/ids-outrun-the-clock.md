# A restored cluster's ids outran the clock, and the next restore handed them out again

**It is fixed**, in every format.

**How it showed.** In `second_restore_reissues_ids_that_outran_the_clock.py`, ten seconds of `OBJ.NEWID` on one shard of a restored server put its ids 53 s ahead of the clock. A second restore of the backup began below them.
By reading, `liana recover` had the same fault, since it uses the same rule.

**Cause.** [The rule](restore-reissues-ids.md) assumed that ids rise more slowly than the clock in microseconds. A shard has only its share of all ids, so each new id moves it on by about the number of shards.

**Fix.** Once a shard's ids have caught up with the clock, [its primary](../../core/store/src/replica/writes/id_pace.rs) lets them rise no faster than it. It turns away writes and deliveries with new ids for the moment, and their senders try again.

**Rejected.** A larger margin does not help, since two restores of one backup would add the same. Refusing ids that are above the clock would stop them for an hour after a restore by a clock that was an hour fast.

**Test.** `ids_that_continue_from_the_clock_rise_no_faster_than_it` fails without the fix.

**Cost.** After a restore or a recovery, a shard hands out on average at most 500,000 new ids a second divided by the number of shards ([now 12.8 million](../ids-after-a-restore.md)). What it leaves unused is saved up, unless its ids are already above the clock.
Beyond that, clients get `OVERLOADED`, and the inverse writes behind a block's new ids wait with them.

**Review.** Blocks of 1,000 plain `OBJ.ADD`s went through a cluster of 256 shards whose ids were above the clock, and no write failed. Blocks that ask one shard for all their ids [make other clients' links fail](paced-ids-stall-other-links.md).
