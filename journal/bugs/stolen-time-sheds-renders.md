# Stolen time made followers shed with idle cores

**Found by** [a run on shared hosts](../where-the-time-goes.md#what-stands-in-the-way), in which followers shed 7% of renders at a sixth of their cores.

**How it showed.** On one machine, a follower that was stopped for 100 ms of every 160 shed 32% of 20,000 renders a second, although it could serve them all. With other stops it shed 1% and 3%.

**Cause.** An iteration or a miss that was interrupted counted as a long queue, and such waits recurred often enough to count as lasting.

**Fix.** A wait counts only while its thread or leader [never catches up](../../core/follower/src/overload/room.rs). None of those three runs now sheds a render. [The journal](../bottlenecks.md) says why we did not use the thread's CPU time.

**Test.** `a_thread_that_loses_most_of_its_time_sheds_only_if_it_does_not_catch_up`, `a_leader_that_loses_most_of_its_time_is_spared_only_the_misses_that_it_cannot_catch_up_with`, and `limits/stolen_time_sheds_renders.py`.

**Cost.** A thread reads the clock once more before it sleeps. Shedding begins no sooner than 270 ms after a queue has formed. A client that prefers a refusal to a late answer gets the late answer from a machine that is often stopped.
