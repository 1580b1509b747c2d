# An undo that stops can leave a link of an id that was purged just then

**Fixed for Ctrl-C and SIGTERM, and open for a kill or a failure.** Found by a review of the limits in the manual.

**How it shows.** An id is purged between the undo's last reading of the feeds and its write of a link of that id. The undo then stops. The purged id has its link back until the undo is run again.

**Cause.** A purge ends no watch of a link that it does not find. So [the undo](../../tools/data/src/backup/undo/mod.rs) reads the feeds once more, and deletes such a link again. It may not get that far.

**Fix for signals.** They used to end the process at once. While links are being brought back, [the first one](../../tools/data/src/backup/undo/interruption.rs) now lets the undo finish its group of writes, read the feeds and delete such links. A second one still ends it at once. [A closed output](closed-output-skips-clean-up.md) does not.

**Cost.** A stop waits for up to 16,384 writes, a few readings of the feeds and one pass over the plan.

**Tests.** `a_signal_stops_an_undo_only_once_it_has_deleted_a_link_of_an_id_that_was_purged_just_before` and `a_second_signal_stops_an_undo_whose_write_is_not_answered`. Both fail with the old program.

## Why the rest needs a new format

A process that is killed after its write can take nothing back, so the cluster itself must refuse that write. Formats 13 and 14 give the undo two ways to have a write refused:

- **A watch.** It is judged on the shard that orders the link, by that link's row alone. A purge or a clear that does not find the link leaves the row as it is. If it runs on the shard of the other id, it sends nothing about that link to the ordering shard at all.
- **A block with checks.** `OBJ.CHECK` notices a purge only if the object existed, and never a clear. Nor can a block hold a watch: neither `WATCHED` nor `IFLINK` has a form in one that a leader accepts. `LINK.CHECK ABSENT` would miss a later delete that found nothing, and so undo an acknowledged write.

Another look just before the write would only shorten the race. A new format would need a watch of an id's purges on each id's shard, and a block that judges both together with the link's. Until then, an undo that stops does not exit with 0, and the next run [deletes the link, or names it](second-undo-keeps-link-of-purged-id.md).

**Expected failure.** `an_undo_that_stops_after_its_write_leaves_no_link_of_an_id_that_was_purged_just_before`. It also shows that a second run deletes the link.
