# Reads of the feed between writes made a small pipeline take 13 s

**How it showed.** Of 200 pairs of `OBJ.PUT` and `XINFO`, 181 writes got `UNKNOWN` with no fault (`testing/defects/writes/feed_reads_between_writes_miss_the_deadline.py`).

**Cause.** A read of the feed paused its whole session until the earlier writes were answered, and the later writes were then sent past their deadlines.

**Fix.** Such a read waits in a queue, as other reads do, and a write that is past its deadline is refused. A read that blocks at `$`, or one of hundreds of streams, [still pauses the session](wide-feed-reads-delay-writes.md).

**Test.** The story `reads_of_the_feed_between_writes_hold_up_no_later_write`.

**Cost.** None.

**Review.** An independent reviewer read the change and reran its reproduction, which held.

**Review.** A second reviewer pipelined 200 writes between `XRANGE`, `XREAD` and `XREAD BLOCK`, and all succeeded in about a second. Between reads from `$` or of 12 streams, [most were refused](wide-feed-reads-delay-writes.md), which is partly fixed.
