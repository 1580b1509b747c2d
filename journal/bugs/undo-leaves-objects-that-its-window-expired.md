# An undo leaves objects gone whose mistaken TTL has run out

**It is fixed in format 14.**

**Found by** an independent test of the operator's tools.

**How it showed.** A bad deploy gave lasting objects a short TTL, which ran out after `--to`. The undo exited with 0, left all 200 gone as "written since", and did not mention their 1,000 links.

**Cause.** In the feed, an expiry looked just like a client's later purge.

**Fix.** From format 14 on, a mark follows the purge of an expiry. If the object's last write is in the window, so are its expiry and that purge's deletes. If such a TTL runs out while the undo runs, it fails and asks to be run again.

**Not chosen.** To tell an expiry by the object's deadline, which would serve format 13 too. A user's erasure just after the deadline would look the same, and would be undone.

**Tests.** `an_expiry_that_the_window_has_caused_is_undone_although_it_comes_later`, which fails with the old program, and `undo_leaves_objects_that_its_window_expired.py`.

**Cost.** A few bytes in the feed for each expiry, and one more pass over the history in an undo.
