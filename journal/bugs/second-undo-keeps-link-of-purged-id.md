# A second run of an undo silently kept links of purged ids

**Fixed, except that some links are only named.** Found by an independent test of `liana undo`.

**How it showed.** An undo was [killed just after it had brought back links of purged ids](stopped-undo-leaves-link-of-purged-id.md). The next run exited with 0, kept those links, and named none.

**Cause.** The feed marks an undo's write, so no client's is taken for it. But it does not say whether that undo had overlooked the purge, or had [a wider window and meant to undo it](narrower-undo-deletes-restored-links.md). The second run took the purge for overlooked only within 250 ms of the link's watch. The mark has the time of the write, though, which can be up to 30 s after the watch.

**Fix.** An undo that has the purge in its window writes nothing until after it. So if an undo wrote any link of the plan before the purge, and at most 30 s before this link, [the purge counts as overlooked](../../tools/data/src/backup/undo/plan.rs), unless a client's write has found the link since. Any other link that an undo has written after a purge is left alone, and the report names it as `Brought back after a purge`.

**What is left.** If the purge came over 250 ms before the first run's first write, the link is only named. Deleting it would bring back the older bug. To tell for certain, the mark would need the end of its undo's window, which takes a new format.

**Cost.** The feed does not tell runs apart. Suppose that an undo leaves a link out, its id is purged, and a wider undo brings it back, all within 30 s. If the narrower one is then run again, it deletes that link, and lists it under `Stays erased`. A run also keeps one time for each log entry with an undo's write.

**Tests.** `a_second_run_deletes_a_link_that_was_written_long_after_a_purge_by_a_run_from_before_it`, `a_second_run_names_such_a_link_if_a_wider_undo_may_have_meant_it` and `second_undo_keeps_link_of_purged_id.py`.
