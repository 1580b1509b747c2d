# `MAXAGE` returned stale data after a follower's machine was suspended

**How it showed.** After a sleep of 20 s, `MAXAGE 5000` missed a write from before the sleep (`testing/defects/consensus/maxage_after_suspend_is_stale.py`).

**Cause.** The peers' times are kept as offsets from the steady clock, which stood still. So the old samples outvoted the wall clock, which was right.

**Fix.** The steady clock counts a suspend. A hypervisor can stop that clock too, so a follower whose wall clock jumps ahead also believes the later time, drops its samples, and asks again in its next exchange.
A leader does not, because a version that it has put ahead stays ahead.

**Tests.** The story `a_follower_whose_steady_clock_was_stopped_judges_maxage_by_its_wall_clock`, with the planted defect `stopped-clock-unnoticed`. The test of a long suspend in `freezes.rs` needs the new clock.

**Cost.** After a follower's clock has wrongly jumped ahead, its `MAXAGE` reads need a barrier until a leader has told it the time, which takes up to 5 s. Each reading of the clocks takes one more call, without a system call.

**Review.** An independent reviewer read the change and reran the script, which held.

**Review.** A second reviewer stopped cut-off followers for 15 s with every steady clock, as a hypervisor does. Those with a right or a fast wall clock refused `MAXAGE`, but [one with a slow clock answered](slow-clock-hides-stop.md), and [a late reading undid the fix](clock-reply-from-before-stop.md). Both are fixed.
