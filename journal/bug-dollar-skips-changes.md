# `XREAD ... $` skipped changes that were made after the command

**How it showed.** While the region's leader was stalled, a blocked `XREAD` missed a change from 0.3 s after its arrival, and returned a later one (`testing/defects/writes/dollar_skips_changes_after_the_command.py`).

**Cause.** `$` meant the end of the feed in the first page that came, however late that was.

**Fix.** If that page ends with a change from after the command began, the follower asks again from that moment. The moment is the later of its watermark and its clock, since versions follow the primary's clock.
After a wait of half a second, it also allows that much for clock skew. The watermark alone would not do: it lags for items that the follower does not cache, and an inactive shard has none.

**What is left.** If the page takes under half a second, a primary whose clock is behind can still hide a change from within that skew.

**Test.** The story `dollar_is_the_time_of_the_command_although_the_first_replica_that_is_asked_has_stalled`.

**Cost.** One more request in that case. After a stall, a consumer may also be given changes from the half second before its command.

**Review.** An independent reviewer could not make `$` skip a change by a short stall of the local leader, even with the primary's clock 0.4 s behind. With that clock and a source 0.15 s away, it skips one every time:
`testing/defects/known/dollar_skips_change_within_clock_skew.py`.
