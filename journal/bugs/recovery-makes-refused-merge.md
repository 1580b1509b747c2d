# A recovery made a merge that had been refused

**Status: fixed.**

**How it showed.** A block gave an object data that is no JSON, so a later `OBJ.MERGE` was refused. A recovery [could not decide that block](undecided-block-misleads-recovery.md), and then made the merge, on the data from before.

**Cause.** A merge counted as a condition only inside a block.

**Fix.** A recovery also [leaves out a single merge](../../core/state/src/objects.rs) into an object that is in doubt.

**Test.** `a_merge_that_was_refused_because_of_a_block_is_not_made_once_that_block_cannot_be_decided`, which failed without the fix.

**Cost.** Such a merge is lost with the block even if it had succeeded.
