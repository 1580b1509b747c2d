# The last moment before a recovery had halves of later blocks

**It is fixed.**

**Found by** an independent test of backups.

**How it showed.** A backup had two parts. A restore of the last time before the gap had one write of a block that was sent after the recovery.

**Cause.** The part without a gap covered that time only after the recovery. Its segment had changes whose origins were indexes of the new history, below the old history's boundary.

**Fix.** A change from after the moment counts as undecided if its origin's time is after the last round and the last row that the backup has of the origin's shard.
At first that held only for another part's origins, and only once a gap had been noted. An independent test of the fix tore a block through each of those exceptions.

**Test.** `the_last_moment_before_a_recovery_has_no_part_of_a_block_from_after_it` and `a_recovery_that_no_part_has_noticed_tears_no_block`.

**Cost.** A restore and an undo read the downloaded changes once more.
