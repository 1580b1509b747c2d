# The last moment before a recovery lacked the links of a lost type

**It is fixed.**

**Found by** an independent test of backups.

**How it showed.** 100 links had been saved long before. A restore of the last time before the gap had none, and exited with 0.

**Cause.** The restore took the newest catalog in any segment that it read, which could be from after the recovery. It leaves out the changes of a type without a name.

**Fix.** It begins with the catalog of the part that saves the catalog's shard, and takes no later one that lacks any of those types. A part that reads such a catalog now has a gap, so that it saves no earlier rows by it.

**Test.** `the_last_moment_before_a_recovery_has_the_links_of_a_type_that_it_has_lost`.

**Cost.** None.
