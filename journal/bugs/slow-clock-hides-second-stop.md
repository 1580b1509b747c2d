# A follower with a slow clock missed the second stop of its machine

- **Symptom.** A follower's clock was 10 s behind, and outvoted. It was cut off, and stopped for 1 s and then for 20 s. Its time was then 10 s behind, which `MAXAGE` would have added to its limit.
- **Cause.** [The first jump](slow-clock-hides-stop.md) drops the upper bound. Any time above the lower bound then passed for a clock that had been put right.
- **Fix.** Without an upper bound, only a time close to the lower one does.
- **Test.** `a_slow_clock_shows_a_second_stop_before_any_peer_has_answered`, which failed without the fix.
- **Cost.** A cut-off follower whose clock jumps to and fro may be further ahead until a leader answers, and refuses `MAXAGE` meanwhile.

**Review.** The fix was only read. After a first jump, a clock that is put right would pass for a second stop if the lower bound were over 500 ms too early, until a peer answers.

**It is so, and `MAXAGE` stays right.** `a_correction_that_passes_for_a_second_stop_puts_the_time_ahead_only_until_a_leader_answers` stages it. The follower's time is then too late, by at most the correction, and one leader's reply ends that.
It is the state that any clock which jumps ahead leaves. A later time makes `MAXAGE` ask for a newer watermark, so the read commits a barrier or is refused. The only other answer that depends on the time is
the meaning of `$`, and [that was wrong after any such jump](dollar-trusts-jumped-clock.md).

Nor could the follower know better. In one execution a reply took 2 s to come back, the clock is 10 s behind, and it is put right. In the other the request took those 2 s, the clock is 8 s behind, and the machine is stopped for 10 s.
All readings are the same, and in the second only the later time keeps `MAXAGE` right.

**Review** of that argument, by reading. It holds. A follower dates nothing by its own time: it only lowers a watermark's date to that time, and raises what a read requires.

A second review tried 5,103 series of three stops, with clocks from 60 s behind to 10 s ahead. The time was over 1.1 s behind only for clocks that were 2 s or 10 s behind, and then by at most that much.
In the worst cases the stops added up to the clock's error, so they passed for a correction. That is within the clock skew that `MAXAGE` allows.
