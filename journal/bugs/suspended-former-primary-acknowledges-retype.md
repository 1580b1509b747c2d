# A former primary that was suspended with its follower acknowledged a retype whose link lacked a side

**It is fixed.** Format 10 cannot store the record below, and has [another rule](../unfinalised-safety.md).

**How it shows.** As in [the bug with a late apply](late-apply-acknowledges-superseded-retype.md), but the former primary's steady clock stops together with the follower's. No stop is long enough to drop a connection.
A `FRESH` read of the new inverse list is empty until the write that replaced the data arrives there. Nothing is lost.

**Cause.** The successor gives a move's data up after 5 s. Only the clocks of those two nodes end the wait for the reply, and neither has counted 5 s.

**Tried.** Counting from the append closes the case in which either clock runs, and the story still fails with it.

**Fix.** The destination's cursor [records the last move that came without its link](../../core/state/src/moves.rs), and every confirmation names it. Whoever holds the reply to a move up to that one answers `UNKNOWN`.
The number alone is not enough, because a retry of the retype has a higher one, and may still lie ahead of the row that sets the link right. So the record also has a version by which the source had replaced the data, and retries up to it get `UNKNOWN` too.

A successor gives a move up at once if the destination has answered in format 11. It waits 5 s only in format 10, for a predecessor of the earlier release.

**Rejected.** The wall clock would not do, since a suspension may stop it too. Sending the link's present value in place of the move failed the simulator's model.

**Tests.** `a_former_primary_that_was_briefly_suspended_with_its_follower_acknowledges_no_one_sided_retype` at first passed even without the record, because the successor no longer waits, and the later rows set the link right before the read. It now cuts both senders off in time.
It and the four stories of `retype_across_a_handover` fail without the record, one of them with both clocks stopped. The planted defects are *bare-move-not-recorded* and *retry-of-bare-move-acknowledged*.

**Cost.** An earlier large retype between the same shards, whose reply is still held, gets `UNKNOWN` too.
