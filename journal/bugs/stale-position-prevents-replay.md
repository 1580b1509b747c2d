# A stale position kept a salvaged copy from being rebuilt from its complete log

**Status: fixed**, from format 10 on, which keeps a second copy of the position. No release had the replay.

**How it showed.** In a review of [the replay's guards](replay-discards-salvaged-rows.md). A salvage lost an object, and uncovered an older version of the row with the copy's position. The recovery gave up the object, although the log was complete.

**Cause.** The feed and the other items were later than that position, so the log seemed not to explain them. The feed is in other files than the position, so that is usual once the newest table is lost.

**Fix.** The log may [lead to either position](../../core/store/src/copies/replay.rs), and the rows are compared with the later one that it reaches.

**Test.** The story `a_complete_log_is_replayed_although_the_salvaged_position_is_stale` failed without the fix.

**Cost.** None.

**Review.** A log that reaches only the earlier position is not replayed over a later state, since the state's own version is compared too. Before format 10 the bug is a known issue, which `old_format_stale_position_prevents_replay.py` shows.
A refusal cannot help there, since it is the refusal to replay that loses the object.
