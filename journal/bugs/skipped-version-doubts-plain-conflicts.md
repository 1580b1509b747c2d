# After one skipped version, a recovery lost writes that followed an ordinary conflict

**Status: fixed.**

**How it showed.** Two clients competed for an intact object with `IFVERSION`. One got `CONFLICT`, and the other's write was acknowledged. Another entry of the log had written to a lost object. The recovery left out both conditional writes.

**Cause.** Once it had [skipped a version](recovery-shifts-versions.md), it took every narrow conflict for the result of a shift, whenever the object had been written. That put the object in doubt.

**Fix.** It records which versions may have shifted: those from a skipped one until an entry takes its version from the clock.

**Tests.** `a_conflict_over_versions_that_no_skip_has_shifted_puts_nothing_in_doubt`, which failed without the fix. `a_shift_lasts_until_the_clock_has_passed_it` fails if every entry ends a shift.

**Cost.** None.

**Review.** A shift ends only when the clock has passed the copy's version, and so also the lower one that the entry first had. `a_second_shift_begins_after_the_first_has_ended` was added, and fails if only one shift is kept. Nothing was found.
