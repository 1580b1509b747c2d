# An undo deleted the links that a wider one had brought back

**It is fixed.**

**Found by** an independent test of the operator's tools.

**How it showed.** An undo took back some deletes and a purge. A second one, whose window ended before the purge, deleted 100 live links and reported none.

**Cause.** It took the first undo for an interrupted run of its own, which had raced the purge.

**Fix.** A run reads the feeds after it has set its watches, so it has seen every earlier purge. Another run's link is deleted again only if the purge is not older than its watch, within 250 ms. That [missed some races](second-undo-keeps-link-of-purged-id.md).

**Test.** `a_narrower_undo_keeps_the_links_that_the_undo_of_a_purge_has_brought_back`.

**Cost.** This compares two shards' times. If they differ by more, a link stays whose undo raced a purge and was interrupted just then. A run that is not interrupted asks no clock.
