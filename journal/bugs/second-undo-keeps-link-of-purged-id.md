# A second run of an undo silently kept links of purged ids

**Such links are now named, and still not deleted.** Found by an independent test of `liana undo`.

**How it showed.** An undo was [killed just after it had brought back links of purged ids](stopped-undo-leaves-link-of-purged-id.md). The next run exited with 0, kept those links, and named none.

**Cause.** The feed marks an undo's write, so no client's is taken for it. But it does not say whether that undo had overlooked the purge, or had [a wider window and meant to undo it](narrower-undo-deletes-restored-links.md). The second run took the purge for overlooked only within 250 ms of the link's watch. The mark has the time of the write, though, which can be up to 30 s after the watch.

**Fix.** A link that an undo has written after a purge is left alone, and the report names it as `Brought back after a purge, and left alone`. To tell whether it was meant, the mark would need the end of its undo's window, which takes a new format.

**Failed attempt,** in 74f00a26. An undo that has the purge in its window writes nothing until after it. So the purge counted as overlooked if an undo had written any link of the plan before it, and at most 30 s before this link. That deleted all of the finder's links.
But the feed does not tell runs apart. After an undo of one type, a purge and a wider undo, the narrow one then deleted a link that the wider had brought back. That loses data, so it was undone. `narrow_undo_deletes_link_of_wider_one.py` fails with it.

**Tests.** `a_second_run_names_such_a_link_if_a_wider_undo_may_have_meant_it` fails without the fix. `a_second_run_deletes_a_link_that_was_written_long_after_a_purge_by_a_run_from_before_it` and `second_undo_keeps_link_of_purged_id.py` are expected failures.
