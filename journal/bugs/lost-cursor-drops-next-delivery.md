# A copy that has lost a cursor takes the next delivery for one behind a gap

**Ended by the rule that [a damaged copy's log is never run](../damaged-logs.md).** `a_copy_whose_cursor_is_lost_or_stale_makes_no_part_twice_and_lists_the_next` stages this case, and passes.
The account below, with its tests, is that of d155d02d.

Its test was `state::tests::outbox_padding::a_copy_that_has_lost_a_cursor_keeps_the_next_part`. It was found in an attempt at [the repeated part](lost-outbox-rows-shift-numbers.md).

**How it shows.** The end of a copy's log has another shard's second row, which was sent before the first was confirmed. It had been applied, so its write may have been acknowledged. A recovery that has lost the cursor leaves it out.

**Cause.** A lost cursor begins again at the delivery's confirmed number, so the first row seems to be missing. The row arrives again only if its source has not yet trimmed it.

**Failed attempt.** We had a lost cursor begin just before the delivery's first row. The script's part was then kept. But if the first row really was missing, and followed in the next delivery, it passed for a duplicate and was lost. Today that case is right. It was not kept.

**What is left to try.** The two cases have the same delivery. A recovery could look at the later deliveries in the log, or at the applied ones, to tell most of them apart. That was not built.
