# An export had the links of a deleted account

**Status: fixed.**

**How it showed.** Found by an independent test of the connectors. An export that began after an acknowledged purge had over 49,000 of its 50,000 links (`testing/defects/tools/export_keeps_links_of_acknowledged_purge.py`).

**Cause.** A purge deletes its links in the background, and only a backup left those out.

**Fix.** An export of links first opens a cut, reads the doomed links from it as a backup does, and leaves them out of its scan.

**What else was tried.** Plain read views would need no cut. But a link that the purge has just deleted can still have its inverse in an outbox, and only a cut waits for those without asking every pair of shards.

**Tests.** `export::an_export_leaves_out_the_links_that_an_unfinished_purge_has_yet_to_delete`, which fails on 1d5d46e6.

**Cost.** Eight bytes of memory for each doomed link, and one cut. 200,000 links took 1.5, 1.6 and 1.5 s against 1.4, 1.1 and 1.2, on a shared machine and with a less optimized build. A shard keeps one cut, so each export that begins makes the others start theirs again.

At first, a command whose cut was replaced opened another after a pause. An independent test of the fix ran 48 exports side by side: they took up to 88 s in place of 3, and some failed. A command now joins the cut that has replaced its own, and none of 316 failed, but the slowest still took 18 s on four shared cores. `a_backup_whose_cuts_are_replaced_by_other_backups_pauses_nothing` now has twelve rivals in place of four.
