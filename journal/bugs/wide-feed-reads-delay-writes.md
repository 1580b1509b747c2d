# Writes that are pipelined between reads from `$`, or of many streams, were refused

**It is fixed.** It is what [an earlier fix](feed-reads-delay-writes.md) left.

**How it showed.** Of 200 pairs of `OBJ.PUT` and `XREAD`, 100 ms from the primary and with no fault, 182 writes got `UNAVAILABLE` or `UNKNOWN` if the reads were from `$`, and 183 if they named 12 streams.

**Cause.** Such a read paused its connection until the earlier writes were answered, so each pair took a round trip of its own.

**Fix.** The limit of eight streams for each waiting read is now one of 512 for all of a connection's waiting reads, which bounds their memory as before.
A read from `$` without `BLOCK` finds nothing whenever it runs, so it waits in the queue like any other.

**Tests.** The stories `reads_of_a_dozen_streams_between_writes_hold_up_no_later_write` and `reads_from_dollar_that_do_not_block_hold_up_no_later_write`, which failed without the fix.

**Cost.** None.

**The second fix.** Reads of hundreds of streams still took turns, and so did each 64 reads, and every read that blocks at `$` (`testing/defects/writes/blocking_dollar_reads_between_writes_are_refused.py`).
Now every read waits in the queue, whose memory is counted, and the limit of 64 holds only for those that have begun.

A write still waits for an earlier read that blocks at `$` to begin, which must not skip it. But once the write has waited for 1.5 s, that read stops blocking, and answers nil as if it had timed out. That is the cost.
The stories `reads_that_block_at_dollar_use_up_the_time_of_no_later_write` and `thousands_of_reads_of_the_feed_hold_up_no_later_write` failed without this fix.

**Rejected**, by reading. To take its position from the earlier writes' answers would skip changes. Writes to different items may commit in any order, so a later write can get a lower version than an earlier one.

**Review.** An independent reviewer pipelined writes between reads of 100 streams, and of 511 to 513, which is around the bound. All were answered without an error.
Another sent 1,426 random pipelines of writes and reads from `$` through three regions, and paused each leader meanwhile. No read that did not block showed a change after `$`, and each that blocked began after the write before it and skipped none behind it.
