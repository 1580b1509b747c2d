# A follower whose slow clock was outvoted missed that its machine had been stopped

It is fixed. It was found in a review of [an earlier fix](maxage-after-suspend.md).

**How it showed.** A follower's clock was an hour behind. It was cut off, and stopped for 15 s together with its steady clocks, as by a hypervisor. `MAXAGE 5000` then missed a write from the start of the stop.

**Cause.** After a jump the follower believed the later of its wall clock and its bounds. Both were behind: the clock by its hour, and the bounds by the stop.

**Fix.** A jump ahead raises the lower bound by its own length, unless it has put the clock right (`ClockBounds::after_jump`).

**Test.** `a_slow_clock_that_was_outvoted_still_shows_how_long_the_machine_was_stopped`, which failed without the fix.

**Cost.** A follower whose clock jumps ahead and back, or is put only partly right, is ahead until a leader has answered, so its `MAXAGE` reads need a barrier meanwhile.

**Review.** An independent reviewer found that [a second stop was missed](slow-clock-hides-second-stop.md), which is fixed.
