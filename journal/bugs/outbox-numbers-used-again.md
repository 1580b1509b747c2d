# A shard used its outbox numbers again, and links were acknowledged with one side missing

**Status: fixed from format 10 on.** [One case](old-format-restart-forgets-numbers.md) remained before that, until [those formats were retired](../retired-formats.md).

- **Symptom.** After all of a shard's voters went back to old disks, 55 of 100 new links had only one side. So had 45 of 100 after a second recovery that could not reach a cursor from a first one with a fast clock. `liana status` passed.
- **Cause.** A destination knew a delivery only by its numbers, and skipped those below its cursor as duplicates. The source then cut the impossible confirmation down to its own last number, and acknowledged the write.
- **Fix.** From format 10 on, a delivery carries its *lineage*: the source's position and its last four terms. The cursor keeps that position, and applies a delivery only if it follows from it.
  - A later history moves the cursor back if its numbers are lower.
  - Any other delivery is answered with the cursor's position. The source accepts that if its failover log has it, and otherwise treats it as any node's evidence of a loss.
  - A recovery with a corrected clock can have a lower history id than the one that it replaced. A current primary of a recovered history therefore accepts a history whose id is over ten seconds in the future.
  - In every format, a confirmation above the source's last number acknowledges nothing. If the primary then commits a further entry, no later primary can have used that number, and the shard is lost.
- **Tests.** The stories in `outbox_numbers.rs`, and the planted defect *delivery-ignores-lineage*. The simulator now counts a cursor as evidence once a fork has delivered to it, and checks that a link which a fork acknowledges has its other side.
- **Cost.** A new command, a new outcome and a longer cursor row, all in format 10. A delivery is about 40 to 100 bytes longer. After over four elections, the first delivery to a shard takes a tick and one more round trip.
  A former primary that lags the cursor can confirm nothing until it has caught up.

**Review.** Links were added while leaders of two releases were killed and wiped, format 10 was finalised, all leaders were killed at once, and a region was drained. No shard was reported lost, and all 9,231 acknowledged links had both sides.
A cursor from a forgotten term [blocked its outbox](forgotten-term-blocks-outbox.md), which is now fixed.

## Before format 10

- **Symptom.** A fork's first delivery passed the cursor, and 20 of its links had one side (`old_format_reuses_outbox_numbers.py`).
- **Fix.** The probes work in the older formats too. There a restarted primary also [numbers nothing for a destination](../../core/store/src/store/probes.rs) until that one has answered, so no write can pass for a duplicate.
  Such a write is held. At first it was refused, and a later write to the same link could then go ahead of its retry, which failed it after an ordinary handover (`a_write_that_waits_for_a_probe_is_not_overtaken`).
- **Test.** `in_an_older_format_a_fork_numbers_no_write_for_a_cursor_that_it_has_not_checked`, and the planted defect *numbers-used-before-probe*.
- **Cost.** In those formats, the first link to each shard after a restart waits for a tick or two and a round trip. So does a purge for the shards of its links, and its shard's other purges may wait with it. While a destination is out of reach, a follower's other writes to the shard may wait up to 2 s behind a held one.
- **A cursor that the numbers have passed.** If the fork's numbers for other shards passed the cursor before it could be reached, the loss went unnoticed (`old_format_fork_passes_unreachable_cursor.py`). A replica now
  remembers for which shards it has numbered rows (`core/state/src/recent_destinations.rs` in d155d02d) since it was opened, and compares any other cursor with the number that it had then. That costs a bit for each shard, and stores nothing.
  The test is `a_cursor_of_an_older_format_shows_the_loss_even_if_the_forks_numbers_have_passed_it`.
- **What remained.** The fork also restarts before it reaches the cursor (`old_format_restarted_fork_passes_cursor.py`). No write is dropped, but the loss goes unnoticed. These formats store only the cursor's number,
  and the source's highest number for any destination. In one execution, the source delivers 1 to 3 to D, and 4 to 10 to E. In the other it delivers 1 to 3 to D, goes back to an old disk, and delivers 1 to 10 to E. After a further restart, it has the number 10 and D has 3 in
  both. Notes beside the copy [were tried and undone](old-format-restart-forgets-numbers.md).

## Review of the probes

**Review.** Stories found three faults, which are fixed.

- **A healthy shard was stopped for good**, before format 10. A former primary that still held a reply delivered rows that the new primary had committed, but not yet applied, so the cursor seemed to be ahead. Such a cursor is now judged again after each entry
  that was committed by then (`a_cursor_that_is_ahead_of_a_primary_with_a_slow_disk_shows_no_loss`).
- **A loss went unnoticed** if the primary was paused while its peers elected another, and then went back to disks from its term. It carried on without an election, and so sent no probes. A primary now also probes once it has no majority without
  restarted voters (`a_primary_that_was_paused_while_its_peers_went_back_to_old_disks_probes_the_cursors`). That also ends its belief that no later history can exist.
- **After a restart, one absent shard stopped every purge**, before format 10. A purge now waits only for the shards of its links (`a_purge_does_not_wait_for_the_probe_of_a_shard_that_it_does_not_need`).

On real processes, a leader of the last release answered the probes, and its cursor exposed an old disk. The reviewer agrees that the two executions of a replaced history cannot be told apart.

**Second review.** The paused primary still missed the loss if an absent shard had kept its earlier probes unfinished. Its term had not changed, so the answers from before the pause still counted. The probes now begin again
(`a_paused_primary_begins_its_probes_again_if_an_absent_shard_had_kept_them_unfinished`, which failed without that).

**Found later.**

- [The probes brought back the collapse of a cold start](probes-collapse-cold-start.md)
- [A replaced history with a higher id stopped a recovered shard](replaced-history-stops-shard.md)
- [A fork served on until its first delivery](cursor-consulted-only-by-delivery.md)
