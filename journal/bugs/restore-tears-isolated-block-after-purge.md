# A restore tore an isolated block that followed a purge

**It is fixed,** also for the backups that exist. Only format 13 has such blocks.

**How it showed.** In one of the 200 moments of `make test-backup`, a restore exited with 0, and had a block's object without any of its 35 links. Moments 80 ms earlier and 120 ms later were right.

**Cause.** A restore finishes the purges that were under way at its moment, and spares the links that the purge's shard has marked. This block was decided before the moment, and the purge ended after it, but before
the block's commit arrived. With no purge left, the shard marked nothing.

**Fix.** A purge spares every isolated block that had been decided by the moment, and that reached its shard later. The block's origin identifies its links.

**Test.** `a_restore_has_all_of_an_isolated_block_that_a_purge_ends_just_ahead_of` restores that very backup.
