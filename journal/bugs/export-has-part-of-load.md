# An export had a part of a bulk load

**It is fixed.**

**Found by** an independent test of the connectors.

**How it showed.** An export that overlapped a load exited with 0, with 6,880 of its 10,000 rows.

**Cause.** It opens the shards' views one after another, and never looked for a load in between.

**Fix.** It makes a backup's check, and fails if a load or a recovery has come meanwhile. A file then does not get its name.

**Test.** `an_export_that_a_bulk_load_has_overtaken_fails`.

**Cost.** Such an export must be run again, even if the load had other types.
