# A follower with a slow clock missed the second stop of its machine

- **Symptom.** A follower's clock was 10 s behind, and outvoted. It was cut off, and stopped for 1 s and then for 20 s. Its time was then 10 s behind, which `MAXAGE` would have added to its limit.
- **Cause.** [The first jump](bug-slow-clock-hides-stop.md) drops the upper bound. Any time above the lower bound then passed for a clock that had been put right.
- **Fix.** Without an upper bound, only a time close to the lower one does.
- **Test.** `a_slow_clock_shows_a_second_stop_before_any_peer_has_answered`, which failed without the fix.
- **Cost.** A cut-off follower whose clock jumps to and fro may be further ahead until a leader answers, and refuses `MAXAGE` meanwhile.

**Review.** The fix was only read. After a first jump, a clock that is put right would pass for a second stop if the lower bound were over 500 ms too early, until a peer answers. That has not been staged.
