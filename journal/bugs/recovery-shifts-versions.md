# A recovery gave the last writes of a log other versions, which changed the outcomes of `IFVERSION`

**Status: fixed.**

**How it showed.** A test applied the same entries to an intact shard and to a copy that had lost an object. One entry updated that object, and then put an intact one twice.
In the copy, the second put got the version that a client had been given for the first. An `IFVERSION` that had succeeded was then refused, although its object was intact, and one that had got `CONFLICT` could pass.

**Cause.** An entry's writes take consecutive versions. A write that finds no object takes none, and neither did one that [the recovery refuses](recovered-log-makes-refused-write.md).

**Fix.** A write that is left out because of lost rows uses up its version. If it had been made, the later versions are exact. If not, they are too high, and so belong to no earlier data.
A condition that fails by no more than such a shift is [undecided](undecided-block-misleads-recovery.md).

**Tests.** `a_write_that_a_recovery_leaves_out_does_not_change_the_versions_of_later_ones` and `a_condition_that_fails_only_for_a_skipped_version_is_undecided`. Both failed without the fix.

**Cost.** Nothing changes outside a recovery. If the write that is left out had been refused or had found nothing, an `IFVERSION` in the end of the log that names a later version of that entry is [now lost](recovery-loses-condition-behind-refused-write.md), as other undecided writes are.
The copy is the same in both cases, and we assume the more usual one.

**Review.** Entries with large objects were applied to an intact shard and to a salvaged copy. [A write that was refused for its cost is made](recovery-makes-costly-write.md), which is open. The rest was read, and nothing was found.
A second review found that [ordinary conflicts were put in doubt](skipped-version-doubts-plain-conflicts.md), which is fixed. It added `a_purge_s_step_uses_up_the_version_of_a_link_that_is_lost`, which fails without the skip in a purge.
