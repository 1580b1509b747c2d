# `XREAD ... $` skipped changes that were made after the command

**How it showed.** While the region's leader was stalled, a blocked `XREAD` missed a change from 0.3 s after its arrival, and returned a later one (`testing/defects/writes/dollar_skips_changes_after_the_command.py`).

**Cause.** `$` meant the end of the feed in the first page that came, however late that was.

**First fix.** If that page ended with a change from after the command began, the follower asked again from that moment, by the later of its watermark and its clock.
That compared its clock with the primary's. With the primary 0.4 s behind and a source 0.15 s away, a reviewer made it skip a change every time (`testing/defects/known/dollar_skips_change_within_clock_skew.py`).

**Fix.** A change counts as older than the command only if the follower's watermark covered it then, or if the replica has had it for longer than the command has waited. Each replica remembers when its feed reached its recent ends, and sends their ages
with the page. Neither test compares two nodes' clocks. A change whose version is over 2 s older than the command also counts as older, since a clock that is so far off is corrected. Every other change is delivered.

**Tests.** The stories `dollar_is_the_time_of_the_command_although_the_first_replica_that_is_asked_has_stalled` and `dollar_divides_the_changes_at_its_command_whichever_way_the_primarys_clock_is_off`.

**Cost.** One more request if a change is in doubt. A consumer may be given changes that were made just before its command, if its follower had not yet heard of them, and the replica got them within a few round trips.
The ages need format 10. Before that nothing is skipped either, but any change of the last 2 s that the follower had not heard of is delivered.

**Review.** An independent reviewer read the second fix, and found no way to skip a change while the clocks are within 2 s of each other.

**Review.** A second reviewer ran three consumers from `$` on real processes, while their follower, its leader and the primary were paused and leaders were killed. None of 444 replies skipped a write that was sent 50 ms or more after its command. The clocks were right.
