# The only process of a leader stopped for good, because a predecessor had had a fast clock

**How it showed.** In a story, a leader ran with a clock 70 s ahead, which only one peer heard. That peer went down, and the leader started again with an empty disk and the right time. When the peer
returned, the leader left the file `replaced` and stayed down.

**Cause.** A higher incarnation was taken for a successor as soon as the process had run past its time.

**Fix.** [It now is](../../core/leader/src/workers/fence/mod.rs) only if the process was out of touch with all other leaders at that time, as a machine that gets replaced is. Otherwise the leader starts again with a higher
number, and its peers object if another process is running. The false verdict is still possible if the leader's last time out of touch includes that very moment.

**Test.** `a_leader_is_not_taken_for_replaced_by_a_predecessor_with_a_fast_clock`.

**Cost.** A replaced process whose peers have all restarted may restart once more before it is told to stop. No format changes.

**Later.** That remaining verdict was reproduced, and [no clock decides it any more](two-processes-one-voter.md#the-second-fix).

**Review.** An independent reviewer varied the story: an empty disk or an old one, a peer that returns before the fast time or after it, and a leader that is cut off at that very time. It was never taken for replaced.
