# A copy that its log could restore was listed as empty

Fixed. Damage seed 161005882 showed it at 319c0b10.

- **Symptom.** In format 9, a copy's row of counters was unreadable, and its log was complete. It was listed with no position, no entries and no damage, as an empty copy is. A recovery from it then restored every write.
- **Cause.** The older formats keep no second position, so the copy's two positions agreed at zero. The report took that for a known position, and did not ask whether the log can be replayed.
- **Fix.** [The report](../../core/store/src/copies/report.rs) asks that whenever the position has no version, and then lists the whole log as yet to be applied.
- **Test.** `a_copy_without_any_position_is_listed_with_the_log_that_a_recovery_would_replay`, which failed without the fix.
- **Cost.** The report of such a copy reads its whole log into memory, as its recovery does.
