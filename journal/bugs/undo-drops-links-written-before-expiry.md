# An undo left out the links that were written before a mistaken TTL ran out

**It is fixed in format 14.**

**Found by** an independent test of the operator's tools.

**How it showed.** A bad deploy gave users a TTL. After `--to`, clients added links to them, and the TTL then ran out. The undo brought back the users and their older links, exited with 0, and counted the later links as having their earlier state. A user that had had a longer TTL before stayed deleted.

**Cause.** [The fix for such expiries](undo-leaves-objects-that-its-window-expired.md) counts their purges as the window's, but the only state that an undo could restore was that at `--from`.

**Fix.** If a write after the window has named a link that such a purge then deleted, its earlier state is the one that the purge found. The writes before that purge are part of it, and no longer count as later ones.

An independent test of that fix found two faults in it. It brought back the likes of stories that the window had merely made, and that stayed gone. And it left out links that had been set by a replacement or after a clear, as erased.
So the rule now holds only for an object with an earlier state, and a purge counts only if it came after the link's last write. A third test found that this dropped the older links of an id without an object, which now come back too.

**Tests.** `the_links_that_such_an_expiry_has_purged_come_back_as_the_later_writes_have_left_them`, which fails with the old program, `so_they_do_after_a_clear_but_not_for_an_object_that_the_window_has_made`, `undo_revives_links_of_story_made_in_window.py`, `undo_drops_list_replaced_before_mistaken_ttl_ran_out.py` and `undo_drops_links_written_before_mistaken_ttl_ran_out.py`.

**Cost.** The undo's temporary file gets each value that those objects' links have had since `--from`.
