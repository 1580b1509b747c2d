# A reading of a leader's clock from before a stop set a follower's time back

It is fixed. It was found by reading [an earlier fix](maxage-after-suspend.md), and confirmed by a unit test.

**How it showed.** A follower's machine is stopped with its steady clock, while a leader's reading of the time is on its way. The follower drops its samples for the jump, and then takes that reading for a new one.
It outvotes the right wall clock, so `MAXAGE` allows data from before the stop until a leader answers again.

**Cause.** The age of a reading is measured on the steady clock, which had stood still.

**Fix.** A follower ignores the replies to requests that it sent before it noticed a jump.

**Test.** `a_reply_from_before_a_stop_does_not_set_the_time_back`, which failed without the fix.

**Cost.** None. It asks again at once in any case.
