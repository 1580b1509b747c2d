# `liana follow` kept a deleted row's link on older minor releases

**Status: fixed.**

**How it showed.** Found by an independent test of the connectors. On PostgreSQL 16.1, a row was deleted whose id column had been added with a default, and its link stayed (`testing/defects/tools/follow_keeps_link_of_deleted_row_on_old_minor.py`, with `PG_BIN`).

**Cause.** Such a column is not stored in the old rows, and that release sends a null for it. The command took that for a row without a link. An update of such a column to null would also have looked like no change.

**Fix.** On the releases before February 2024, a mapped column that still has such a default is refused, with the two remedies. We ran 16.1 and 15.18. The first good minor release of each major one is from our memory of the release notes.

**What else was tried.** Stopping at a null in a `NOT NULL` column would miss a column that may be null, and would stop wrongly if the constraint is newer than the row.

**Tests.** The script holds on 16.1. CI has only a recent release, so it tests just the comparison of versions.

**Cost.** Users of those releases must update PostgreSQL, or rewrite the table.
