# On a slow disk, no page of the feed reached its consumer

**Status: fixed.**

**How it showed.** In [the check of the promises](../../testing/promises/PROMISES.md), profile `slow`, seed 997155, two consumers got only `UNAVAILABLE` for about 20 s, in a healthy cluster whose leader had restarted before.
In `slow_pages_never_reach_a_consumer.py`, three consumers and reads of 50 ms are enough. With five, 28 of 30 reads failed.

**Cause.** After two seconds the follower asked again under a new number, and ignored the answer to the old one. The leader read every request in turn, so once a page took two seconds, it read only pages that nobody awaited.

**Fix.** A [repeated request](../../core/follower/src/feed/command.rs) keeps its number, so the first page to come is taken. [The leader](../../core/leader/src/feed.rs) queues it once, and drops a request that has not been repeated for 2.3 s. No message changes.

**Tests.** The stories `a_page_that_takes_a_slow_disk_three_seconds_reaches_its_consumer` and `a_slow_disk_does_not_read_the_pages_of_commands_that_have_given_up` each fail without their half of the fix. The follower's half alone left 27 of 31 reads failing.

**Cost.** Each request that needs the disk searches its queue, which has at most 4,096 entries.

**What remains.** Five such consumers ask for about all that this disk can read, and 14 of their 41 reads still failed. They [get `OVERLOADED`](busy-feed-called-unavailable.md).

**Review.** No wrong page was found. A number is reused only while its query is unchanged, it is forgotten when its first page comes, and a restarted follower draws other numbers.
The story `late_copies_of_a_slow_page_are_not_taken_for_later_pages` compares every reply with the model, with reads on both sides of the two timeouts, and restarts of the follower and the leader.
