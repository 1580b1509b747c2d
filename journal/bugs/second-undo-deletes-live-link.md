# A second run of an undo deleted a live link

**It is fixed.**

**Found by** an independent test of the fixes of backups.

**How it showed.** An undo brought back a link without an inverse. Its id2 was purged later, which leaves such a link. A second run deleted it.

**Cause.** Any purge after the first run's watch counted as having raced that run.

**Fix.** Only one between [the watch](narrower-undo-deletes-restored-links.md) and the write does.

**Test.** `a_second_run_keeps_a_link_without_an_inverse_to_an_id_that_was_purged_after_the_first`.

**Cost.** None.
