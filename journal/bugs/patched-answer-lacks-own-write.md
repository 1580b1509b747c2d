# After a heal, a patched answer could lack its reader's own write

It was found after [an earlier fix](cut-region-refuses-written-items.md).

**A patched answer could lack the reader's own write.** It counted as being of the watermark at which it arrived, but a leader's answer may be as old as its query. If the region caught up meanwhile, the follower forgot the kept changes, and
passed the old list off as new. That broke promises 2 and 8. The query now remembers the version that it must reach, and is sent again if the answer falls short and the watermark has passed that version.

The story `an_answer_that_was_to_be_patched_is_not_taken_for_a_new_one_after_a_heal` failed without that, and so did `random_reads_after_random_writes_and_a_fallback_are_exact`. The latter makes random adds, deletes, retypes and blocks, with
small caches and hot lists, and has the simulator's model judge every kind of query through two fallbacks and heals. In 150 runs, 17,149 reads of a region that was cut off were exact, and 851 were refused.
