# Shedding never ended while misses took 18 to 60 ms

**Found by** a review of the design.

**How it showed.** A leader whose reads took 25 ms served 6,000 misses a second. After two seconds at 200 ms, the follower shed 55% of them for as long as the run lasted.

**Cause.** Shedding began at a wait of 60 ms, and then aimed for 18. It could not shorten the disk's own time, so it went on until fewer than 64 misses waited.

**Fix.** A leader's wait is measured [above its base](../../core/follower/src/overload/miss_wait.rs), which is what it takes while few misses wait. The threshold also has a least speed. In four runs the last refusal came 1 to 3 s after the hiccup.

**What failed.** With the base alone, the same run was still shedding after 13 s. The first answers after a lull come from the leader's cache, and pulled the base down to 4 ms. The wait was then so near its target that the threshold hardly moved.
A later draft took the wait for zero with under 64 misses, and measured the base at the same count. The threshold then hovered just where the base was never measured.

**Test.** `a_slow_leader_that_has_room_is_served_whole_again_within_five_seconds_of_a_hiccup`, for each wait from 15 to 59 ms, and `limits/shedding_outlasts_hiccup.py`.

**Cost.** In a real overload of a slow disk, the misses that are served take 18 ms more than the disk does, and not 18 in all. A base that was measured during a hiccup takes about a second to fall.

**What is left.** With reads of 200 ms, an independent test had 60% of 500 misses a second shed for as long as it ran, although the leader could answer 2,400. At 80 ms it ended within 3 s.
Letting the base fall by at most 1 ms in a step did not help. Our guess is that such a disk's waits vary by more than the target of 18 ms, whatever the base is. `limits/slow_disk_sheds_for_ever.py` shows it.
