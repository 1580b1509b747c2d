# A backup kept a link that had been purged

**It is fixed**, in every format.

**How it showed.** A review suspected it. In the test, one shard's read view opens late, as in a failover, and a client meanwhile deletes the links that an unfinished `LINK.CLEAR` has yet to reach. The restored list had 9,474 of its 20,000 links.

**Cause.** A backup saves a link from the shard that orders it, and asks the purged list's shard whether it is doomed. A client's write can fall between those two views. The first then has the old link, and the second no longer lists it.

**Fix.** While a purge is unfinished, [the tool](../tools/data/src/backup/cut.rs) opens a second view of every shard during the pause, and copies that one. It also leaves out what another shard's first view lists as doomed.
A link that is no longer in that list was changed before any second view. Within one shard only the second view counts, because a block that stays there is not paused.

**Tests.** The two process tests `a_backup_holds_no_purged_link_that_a_client_deletes_while…`, for the first attempt and for later ones. Both failed without the fix.

**Cost.** Only while a purge is unfinished: the tool reads and holds the doomed links twice, and its later attempts pause blocks for two more round trips. The first attempt once did so too, and
`backup_makes_blocks_fail.py` then saw 1 of 563 blocks fail. It now sends the second views together with the end of the pause, and checks by their log indexes that they came no later.
