# `KEEP` after a clear deleted the new links

**Status: fixed** in format 14. An independent test of how the features cross found it.

**How it showed.** A board of the 100 best scores was cleared, and ten lower scores were then added with `KEEP 100`. Each was acknowledged, and often none stayed (`testing/defects/writes/keep_after_clear_drops_new_links.py`). No fault was needed.

**Cause.** The cap counted and ranked the links that the purge had yet to delete. So it deleted the new link, and the purge then deleted the others. [Increments](cleared-counter-counts-on.md) had had the same flaw.

**Fix.** The cap deletes those *doomed* links first, by id2, and still at most 16. A block's checks and a backup's redo of a late write use the same order. The deletes have the purge's origin in the feed, so a restore and an undo take them for the purge's with no rule of their own.

The hard part is to bound the search, since nothing indexes links by their versions.

| Option | Why not, or why |
|---|---|
| Look only at the last 16 links | In the reported case the new links are the last, so the list would stay over its cap for good. |
| Move the purge's own cursor | Each add would void the step that the primary is preparing, and could starve the purge. |
| Save a cursor and a count of doomed links for each list | Every write to every list would have to keep the count, and it would add a kind of row. |
| Search without a limit, and remember where the search ended | That is cheap on average, but one add could pass millions of new links. |
| **The same, in lists of up to 16,384 links** | The limit is well above the highest cap. The result never depends on what a replica remembers. |

Only the last was built. A longer list loses the doomed ones among its last 16 links, and no other. So while it is being cleared it may shrink by fewer than 16 for each add, and never loses a new link. Until format 14 is finalised, the old rule holds.

**Tests.** The unit tests in `core/state/src/tests/caps.rs`, of which the first also shows the loss in format 13; the story `a_cap_deletes_the_links_that_await_a_purge_before_any_new_one`; and the planted defect `cap-ranks-doomed-links`.

**Cost.** One lookup in memory for each add that exceeds its cap. While the list is being cleared, also one scan of about 17 rows. In one run on a shared machine, a Python client made 19,300 such adds a second in a cleared list of 10,000 links, where 1d5d46e6 made 22,400. Without a clear it made 23,400 and 21,600, so the noise is about as large.
