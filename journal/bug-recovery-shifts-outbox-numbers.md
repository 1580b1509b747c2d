# After an undecided block, a recovered shard's row passes for a duplicate

Open. The script is `stories/recovered_outbox_row_passes_for_a_duplicate.py`.

- **Symptom.** A log ended with a conditional block, another block and a link. The destination had had the two blocks' parts. The recovery [could not decide the first block](bug-undecided-block-misleads-recovery.md), and the link never got its other side.
- **Cause.** The end of the log numbers the outbox's rows again, and a refused block takes no number. So the link's row got one that the destination's cursor had passed. A trim later in the log would delete such a row too. By the code, a refused `IFLINK` has the same effect.
- **Failed attempt.** We gave an undecided block an empty row for each part. That delivers the link. But if the block had been refused, the later numbers are then too high, and the second block added its object twice.
  That is worse, since it can overwrite newer data on a healthy shard. `no_row_that_follows_an_undecided_block_is_applied_twice` guards against it. The copy is the same in both cases, so only the destination can tell them apart.
- **Fixes to try.** Each row could name the entry and the command that made it, and a cursor the last such pair, so that no duplicate is judged by its number. The trims would have to name them too.
  Or a refused write could take its numbers, with empty rows. That costs a delivery for each conflict. Both need a format.
