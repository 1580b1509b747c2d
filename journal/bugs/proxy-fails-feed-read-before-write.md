# A lost follower failed a proxied read of the feed that had a write behind it

**Found by.** An independent test of the guards.

**How it showed.** A connection sent a blocking `XREAD` and a put, and its follower was killed. The read got `UNAVAILABLE`.

**Cause.** The proxy retried no query behind which a write might have been made.

**Fix.** It retries them, since at a follower too a query may show the writes behind it.

**Test.** `a_read_of_the_feed_with_a_write_behind_it_outlives_its_follower` fails with the program of 0404238f.

## A read that blocks at `$`

That was still refused, because a second attempt would begin after the connection's own write, and skip it. The write now waits while the proxy asks for the end of each such stream, and a second attempt starts there.
The questions go on a link of their own, since on the connection's link their replies would wait behind the read. They follow the connection's earlier writes, and an answer that comes after the write has left is ignored.

The tests are `a_read_of_the_feed_from_now_with_a_write_behind_it_outlives_its_follower` and `another_attempt_at_a_read_from_now_shows_the_write_behind_it_and_not_the_one_before`.
Such a write waits for one `XINFO STREAM` of each stream, and for half a second at most. If a position has not come by then, the read is still refused when its follower is lost.

## A follower that is lost late

Reading this code showed another failure. A second attempt blocked for its whole time again, and so ran into the proxy's deadline, and no attempt began after 3 s. It now blocks for the time that is left, and may begin until 4.5 s.
The test is `a_blocking_read_whose_follower_dies_late_waits_only_for_the_rest_of_its_time`.

## A second attempt skipped other clients' changes

An independent test of these fixes paused the follower of a read from `$` that had no write behind it. The second attempt took `$` anew, and silently skipped a change that had been made meanwhile.
The proxy now asks for the positions of every such read as it sends it, and asks another follower unless the connection has just written. A read without them is refused, unless it fails within 100 ms.
That costs one question for each `$`, which [was `XINFO STREAM` at first](proxy-listeners-starve-feed.md). The test is `a_read_from_now_skips_no_change_that_is_made_while_its_follower_hangs`.

The same test found that a first attempt which had waited for a slow write also blocked for its whole time, and ran into the deadline. It is now shortened too: `a_blocking_read_behind_a_slow_write_waits_only_for_the_rest_of_its_time`.
