# An undo that stops can leave a link of an id that was purged just then

**This is open.** Found by a review of the limits in the manual.

**How it shows.** An id is purged between the undo's last reading of the feeds and its write of a link of that id. The undo then stops. The purged id has its link back until the undo is run again.

**Cause.** A purge ends no watch of a link that it does not find. So [the undo](../../tools/data/src/backup/undo/mod.rs) reads the feeds once more, and deletes such a link again. It may not get that far.

**No fix has been tried.** A purge would have to end the watches of all of its id's links, also on the shards that order them, which changes what replicas decide. An undo that stops does not exit with 0.

**Expected failure.** `an_undo_that_stops_after_its_write_leaves_no_link_of_an_id_that_was_purged_just_before`. It also shows that a second run deletes the link.
