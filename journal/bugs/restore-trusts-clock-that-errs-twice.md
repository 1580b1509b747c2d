# A restore gives the wrong state after a clock has erred in several steps

**It is fixed**, unless the backup's machine has rebooted between the steps.

**Found by** an independent test of the operator's tools, which once got a state that was 30 s too old after two wrong clocks. Its script was not kept. We reproduced three sequences that fit the report or its reverse.

**How it showed.** `--verify` listed wrong dates as covered, so a restore of one would give the state of another time.

| The clock's errors in turn | What was covered wrongly |
|---|---|
| +1 h, +2 h, +0.5 h | The first leap, and the whole run after the first fall, which had no leap of its own |
| +1 h, -2 h | The leap, which was smaller than the fall |
| -1 h, -3 h, -2 h | The run between the two falls, and the times before the last step back |

**Cause.** [The rules for one error](restore-covers-times-that-the-clock-leapt-over.md) paired each fall with one leap of the same size, in the neighbouring run.

**Fix.** Each round has a reading of both clocks, so any two rounds of one boot show by how much the cluster's has gained. A time is dropped if the clock was then ahead of both an earlier reading and a later run, or behind both the first and the last reading that the place has.
A gain that explains only a part of a fall counts only if it came in a step, since a monotonic clock that is slow gains seconds in a week.

**Not chosen.** To drop every time that is behind some earlier and some later reading: the right times between two leaps ahead are such.

**Tests.** `a_clock_that_is_corrected_in_two_steps_covers_no_date_that_was_ahead`, `a_clock_that_was_ahead_and_then_further_behind_covers_neither_date` and `a_clock_that_falls_and_returns_in_two_steps_covers_no_date_that_was_behind`. Each fails without the fix. No test has a slow monotonic clock.

**Cost.** Nothing unless the place shows a fall, and then two more requests for each run. If the backup's machine was suspended before the clock fell, the times since then are refused.
