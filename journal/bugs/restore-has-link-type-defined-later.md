# A restored moment had a link type that was defined later

**It is fixed.**

**Found by** an independent test of the operator's tools.

**How it showed.** A type was defined while a full backup was copying, 10 s after the moment that was then restored. The new cluster had it, and a type cannot be dropped or changed.

**Cause.** A full backup names the types from the end of its copying. A restore takes out those whose definition it finds after the moment, but it stopped reading at the first segment that covered the moment.

**Fix.** It reads on, keeping only the catalog's changes, until it has met every type of the full backup. That mends existing backups too.

**Tests.** `a_moment_during_a_full_backup_lacks_the_link_types_that_were_defined_before_that_ended`, which fails with the old program, and `restore_has_link_type_defined_later.py`.

**Cost.** In that case only, the restore downloads the segments up to the definition.
