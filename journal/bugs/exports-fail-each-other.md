# More than eight exports failed each other

**It is fixed.**

**Found by** an independent test of the tools.

**How it showed.** Twelve exports ran beside a backup, and some ended with "start again from SHARD.READVIEW".

**Cause.** A shard kept eight read views, and those of finished scans count for a minute.

**Fix.** It keeps 256. A view is a snapshot of the engine, and the old rows that they hold are still bounded by their expiry.

**Test.** `an_export_outlasts_many_others`.

**Cost.** A row that is overwritten all the time can be kept once for each view.
