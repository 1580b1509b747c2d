# A recovery from an unverified copy makes a write that had been refused

**Ended by the rule that [a damaged copy's log is never run](../damaged-logs.md).** `a_refused_write_is_not_made_although_an_unverified_copy_lacks_its_object_and_its_feed` stages this case, and passes.
The account below, with its tests, is that of d155d02d.

After a first fix, it remained if the feed no longer has the object, or is itself incomplete or stale. Its test was `store::recover::tests::a_refused_write_is_not_made_although_an_unverified_copy_lacks_its_object_and_its_feed`.

**How it shows.** The end of a log holds a put with `IFVERSION 0`, which was refused. A salvage has lost the table with that object, and the recovery makes the put.

**Cause.** Such a copy has no unreadable range, so [the rule for lost rows](recovered-log-makes-refused-write.md) takes the object for one that never existed. The operator is told that any row may be stale or missing.

**Fix.** Before it applies the end of an unverified copy's log, the recovery restores from the change feed each object that those entries name, if its row is missing or older.
The feed is used only if it has exactly the entries that the counters say, since a lost entry may have deleted the object. Lists are not restored, and nor are objects that only another shard's deliveries name.

**Tests.** `a_refused_write_is_not_made_although_an_unverified_copy_lacks_its_object` failed without the fix. `the_feed_does_not_restore_a_deleted_object` loses each row of the feed in turn.

**Cost.** Such a recovery reads the shard's feed once, which is up to 256 MiB by default. If that finds new damage, the recovery is declined and must be planned again. No format changes.

**Failed attempt at the rest.** We counted every absent object of an unverified copy as unknown. The refused write was then left out without the feed. But so was a put with `IFVERSION 0` of an object that had never existed, or had been deleted.
That is the usual outcome of such a put, so acknowledged writes would be lost from copies that lack nothing. It was not kept.

**The two executions.** In one, the missing table held the object, and the put was refused. In the other, the earlier write had gone to another id of that table, and the put was made. Once that write has left the log and the feed, the readable rows are the same.
That does not cover a write that is still in the applied part of the log, or in an incomplete feed. Neither is used.

**Review.** [A stale feed restored a deleted object](stale-feed-restores-deleted-object.md), so the fix was narrowed. `the_feed_restores_an_object_of_an_unreadable_range_in_every_format` restores an updated object byte for byte, in formats 9 and 10.
By reading: one function writes every object, and gives the feed its whole type and data. A retention of 0 leaves nothing to restore. The objects in memory are bounded by the feed's size. New damage in the feed was not staged.
