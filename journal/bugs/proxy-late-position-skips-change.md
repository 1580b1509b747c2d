# A proxy's second attempt at a read from now could start too late

**Who found it.** An independent test of the clients.

**How it showed.** A follower hung while other consumers were catching up. A change that was made 150 ms after the read began was never delivered.

**The cause.** `XINFO STREAM` waited in the leader's queue, and named the end that the feed had after that wait.

**The fix.** [`XINFO POSITION stream $`](proxy-listeners-starve-feed.md) dates `$` as a blocking read does, by the moment at which the follower began the command.

**The test.** `a_late_answer_names_the_position_that_was_now_when_it_was_asked_for`.

**The cost.** None beyond that fix's.
