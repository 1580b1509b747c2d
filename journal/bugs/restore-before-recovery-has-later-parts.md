# The last moment before a recovery had halves of later blocks

**It is fixed.**

**Found by** an independent test of backups.

**How it showed.** A backup had two parts. A restore of the last time before the gap had one write of a block that was sent after the recovery.

**Cause.** The part without a gap covered that time only after the recovery. Its segment had changes whose origins were indexes of the new history, below the old history's boundary.

**Fix.** A change from after the moment counts as undecided if its origin's time is after the last round of the origin's own part.

**Test.** `the_last_moment_before_a_recovery_has_no_part_of_a_block_from_after_it`.

**Cost.** None.
