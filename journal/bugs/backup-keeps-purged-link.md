# A backup kept a link that had been purged

**It is fixed**, in every format. From format 10 on, a backup [finds its cut in another way](backup-fails-blocks.md), which needs no second views.

**How it showed.** A review suspected it. In the test, one shard's read view opens late, as in a failover, and a client meanwhile deletes the links that an unfinished `LINK.CLEAR` has yet to reach. The restored list had 9,474 of its 20,000 links.

**Cause.** A backup saves a link from the shard that orders it, and asks the purged list's shard whether it is doomed. A client's write can fall between those two views. The first then has the old link, and the second no longer lists it.

**Fix.** While a purge is unfinished, the tool (`tools/data/src/backup/pause.rs` in d155d02d) opens a second view of every shard during the pause, and copies that one. It also leaves out what another shard's first view lists as doomed.
A link that is no longer in that list was changed before any second view. Within one shard only the second view counts, because a block that stays there is not paused.

**Test.** `a_backup_holds_no_purged_link_that_a_client_deletes_while_the_views_open`. It failed without the fix.

**Cost.** Only while a purge is unfinished: the tool reads and holds the doomed links twice, and pauses blocks for two more round trips.

**Review.** The tool backed up a standalone server of the last release during blocks and an unfinished purge, and the restored block was whole. The review also found [a link that a backup lacked](backup-lacks-retyped-link.md).
