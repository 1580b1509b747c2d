# A former primary that was suspended with its follower acknowledges a retype whose link lacks a side

**Status: open.** The test is `blocks::a_former_primary_that_was_briefly_suspended_with_its_follower_acknowledges_no_one_sided_retype`.

**How it shows.** As in [the bug with a late apply](late-apply-acknowledges-superseded-retype.md), but the former primary's steady clock stops together with the follower's. No stop is long enough to drop a connection.
A `FRESH` read of the new inverse list is empty until the write that replaced the data arrives there. Nothing is lost.

**Cause.** The successor gives a move's data up after 5 s. Only the clocks of those two nodes end the wait for the reply, and neither has counted 5 s.

**Tried.** Counting from the append closes the case in which either clock runs, and the story still fails with it.

**Left to try.** The destination could remember which moves came without their link, and say so in every confirmation. That needs no clock, but changes its rows and a message.
The wall clock would not do, since a suspension may stop it too.
