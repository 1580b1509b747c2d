# In an unverified copy, a delivery stops at a move out of a missing list

**Ended by the rule that [a damaged copy's log is never run](../damaged-logs.md).** `the_rows_behind_moves_out_of_a_lost_list_are_listed` stages this case, and passes.
The account below, with its tests, is that of d155d02d.

One attempt at a fix had failed. Its test was `state::tests::outbox_padding::moves_out_of_a_list_that_an_unverified_copy_lacks_do_not_cost_the_rows_behind_them`.

**How it shows.** A copy lacks a list, and has no unreadable range there. Its log ends with a delivery of a large link's retype and a block's part. The recovered shard lacks the block's object. The report says only that any row may be missing.

**Cause.** The delivery waits for the move's data, but the source has trimmed those rows. It [goes on](move-from-lost-list-drops-later-rows.md) only if the list is in a lost range.

**Failed attempt.** In an unverified copy, a move whose link was absent removed the link, and the delivery went on. The test then passed. But the move may have stopped at first too, and its data then follows in the log.
That row now passed for a duplicate, so an acknowledged retype lost a side. `a_move_that_is_sent_again_with_its_data_gives_an_unverified_copy_the_link` failed with the attempt.

**Not tried.** A recovery could keep the rows behind the move, and apply them only if the rest of the log does not bring the data.
