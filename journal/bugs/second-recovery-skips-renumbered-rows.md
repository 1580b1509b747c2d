# After a second recovery, rows that had never arrived passed for duplicates

Fixed from format 10 on. It was found by reading, as a sibling of [the shifted numbers](recovery-shifts-outbox-numbers.md).

- **Symptom.** A recovered shard had delivered a part of its renumbered backlog when it was recovered again. The other links never got their second sides.
- **Cause.** A renumbered row is judged by its first number, which is compared with the cursor as it was before its last jump. After two jumps that was a number of the second history, and so above every first number.
- **Fix.** While [a cursor](../../core/state/src/outbox_cursor.rs) has had only renumbered rows since its jump, it follows their first numbers, and keeps the last of those through the next jump.
- **Test.** `a_second_recovery_delivers_the_rest_of_a_renumbered_backlog_exactly_once`, which failed without the fix.
- **Cost.** One more byte in such a cursor's row, which needs format 10.

**Review.** In 4,000 random runs of links, partial deliveries, trims and recoveries, each row was applied exactly once. The upgrade, jumps backwards and a recovered destination were only traced by hand. Nothing was found.
