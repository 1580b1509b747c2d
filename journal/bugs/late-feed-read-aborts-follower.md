# A late read of the feed aborted its follower

**Who found it.** An independent test of the clients. No release had it.

**How it showed.** A connection was held up for 4.6 s, as by an undefined type in a region that was cut off, and its next command read the feed. The follower aborted, and the client's retry aborted the next one.

**The cause.** Since [input is dated by its sending](bulk-load-waits-in-socket.md), a command can be out of time as it is taken. The session then filled the reply that it had just reserved, before it had accounted for the command.

**The fix.** Such a read is refused before a reply is reserved. No other command fills a reply while it is being taken.

**The test.** `a_read_of_the_feed_that_is_late_when_it_is_taken_is_refused`.

**The cost.** None.
