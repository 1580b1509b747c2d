# In format 10, a backup still paused blocks as its last resort

**It is fixed.**

**How it showed.** A shard gave [a cut](backup-fails-blocks.md) up if it had over 5 MiB of late writes, or if another backup began a cut. After three such attempts the tool paused blocks and purges, which sheds them between distant regions.

**Cause.** The late writes were all in one row and in memory, so they needed a bound. Two backups tried again at once, and so could replace each other's cuts each time.

**Fix.** A shard moves each megabyte of late writes to a row of its own, and the tool reads them by pages. The tool backs off for a random time between attempts, and fails after eight. It never pauses in format 10.

**Tests.** `a_backup_holds_many_megabytes_of_late_blocks_and_pauses_nothing` and `a_backup_whose_cuts_are_replaced_by_other_backups_pauses_nothing` both failed without the fix.

**Cost.** In format 10, a page number and a kind of row. The blocks that cross a cut are on the disk twice for a minute. The tool needs a round trip for each page, and must have read them all within that minute.

**Review.** The paging was read, and nothing was found: only the last page can be empty, no late write arrives once the outboxes have drained, and a missing page or an expired cut fails the attempt.
The store's test of the old bound became one of pages across restarts, which is as strict, since that bound is gone. The new set-up of the retype's test adds the same links, and changes none of its assertions.
