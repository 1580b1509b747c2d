# A stale cursor in an unverified copy makes a healthy shard repeat a row

**Ended by the rule that [a damaged copy's log is never run](../damaged-logs.md).** `a_copy_whose_cursor_is_lost_or_stale_makes_no_part_twice_and_lists_the_next` stages this case, and passes.
The account below, with its tests, is that of d155d02d.

One attempt at a fix had failed. Its test was `state::tests::outbox_padding::no_row_that_follows_a_delivery_to_a_stale_cursor_is_applied_twice`.

**How it shows.** A lost table uncovers an older row of a cursor, and leaves no unreadable range. The log ends with a repeated delivery and a block. After the recovery, a healthy shard makes that block's part a second time.

**Cause.** The copy takes the duplicate for a new row, and numbers one row of its own too many. It [empties the later rows](lost-outbox-rows-shift-numbers.md) only if the cursor is in a lost range.

**Failed attempt.** Every cursor of an unverified copy counted as lost. The test then passed, but a copy with an intact cursor no longer delivered the rows at the end of its log, so a block lost its part.
Any lost range of items makes a copy unverified, so that would happen far more often than the bug. `the_rows_that_follow_a_delivery_to_an_unverified_copys_intact_cursor_are_delivered` failed with the attempt.

**Not tried.** The row with the counters could have a checksum of the cursors, as it has of the backlogs' ends.
