# A backup kept a link that had been purged

**It is fixed**, in every format, but a retype during a purge can still make a backup lack a link.

**How it showed.** A review suspected it. In the test, one shard's read view opens late, as in a failover, and a client meanwhile deletes the links that an unfinished `LINK.CLEAR` has yet to reach. The restored list had 9,474 of its 20,000 links.

**Cause.** A backup saves a link from the shard that orders it, and asks the purged list's shard whether it is doomed. A client's write can fall between those two views. The first then has the old link, and the second no longer lists it.

**Fix.** While a purge is unfinished, [the tool](../tools/data/src/backup/cut.rs) opens a second view of every shard during the pause, and copies that one. It also leaves out what another shard's first view lists as doomed.
A link that is no longer in that list was changed before any second view. Within one shard only the second view counts, because a block that stays there is not paused.

**Tests.** The two process tests `a_backup_holds_no_purged_link_that_a_client_deletes_while…`, for the first attempt and for later ones. Both failed without the fix.

**Cost.** Only while a purge is unfinished: the tool reads and holds the doomed links twice, and its later attempts pause blocks for two more round trips. The first attempt once did so too, and
`backup_makes_blocks_fail.py` then saw 1 of 563 blocks fail. It now sends the second views together with the end of the pause, and checks by their log indexes that they came no later.

**Review.** The check of the log indexes had no test. `a_backup_holds_no_part_of_a_block_that_overtakes_a_second_view` now covers it, and without the check the backup held 2 of a block's 8 writes. `the_entry_that_closes_a_cut_makes_no_block` fails without its rule.
The tool backed up a standalone server of the last release during blocks and an unfinished purge, and the restored block was whole.

One case is **open**. The tool may leave out a write that adds a doomed link again, but a `LINK.RETYPE` to the purged type also removes the link's old type, and the copied view has that half. The backup then lacks a link that was acknowledged before it began.
`backup_lacks_link_retyped_over_purged_one.py` shows it: the backup succeeded with about half of 200 such links.
By reading, a single view had the same fault while the retype's inverse was on its way, and the second views widen that to the time between the two. A fix could treat a retype as a block of two writes: pause and count it, and let its inverse spoil the cut.
