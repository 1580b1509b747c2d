# Writes that are pipelined between reads from `$`, or of many streams, are refused

**It is partly fixed.** It is what [an earlier fix](feed-reads-delay-writes.md) left.

**How it showed.** Of 200 pairs of `OBJ.PUT` and `XREAD`, 100 ms from the primary and with no fault, 182 writes got `UNAVAILABLE` or `UNKNOWN` if the reads were from `$`, and 183 if they named 12 streams.

**Cause.** Such a read paused its connection until the earlier writes were answered, so each pair took a round trip of its own.

**Fix.** The limit of eight streams for each waiting read is now one of 512 for all of a connection's waiting reads, which bounds their memory as before.
A read from `$` without `BLOCK` finds nothing whenever it runs, so it waits in the queue like any other.

**Tests.** The stories `reads_of_a_dozen_streams_between_writes_hold_up_no_later_write` and `reads_from_dollar_that_do_not_block_hold_up_no_later_write`, which failed without the fix.

**Cost.** None.

**What remains.** Reads of hundreds of streams still take turns, since nothing else counts their memory while they wait. So does a read that blocks at `$`, which must follow the earlier writes and skip none of the later ones
(`testing/defects/writes/blocking_dollar_reads_between_writes_are_refused.py`).

**Rejected**, by reading. To take its position from the earlier writes' answers would skip changes. Writes to different items may commit in any order, so a later write can get a lower version than an earlier one.

**Review.** An independent reviewer pipelined writes between reads of 100 streams, and of 511 to 513, which is around the bound. All were answered without an error.
Another sent 1,426 random pipelines of writes and reads from `$` through three regions, and paused each leader meanwhile. No read that did not block showed a change after `$`, and each that blocked began after the write before it and skipped none behind it.
