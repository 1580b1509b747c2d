# A bulk load that cannot fit fills the disk before it is refused, and leaves it full

**Both bugs are fixed.**

**Found by** an independent test of the operator's tools.

**How they showed.**

1. One leader of three has a disk of 200 MiB, and the rows are 260 MB. The load is refused for that leader's room, but only after its staged rows have filled that disk to the last byte. The leader could not write 200 s later.
2. A load takes a standalone server's disk to its mark, and fails or is interrupted. It says that nothing was loaded, but a graph of 100 objects refuses every write until somebody deletes something.

**Causes.** The room was checked once, after the last chunk. And a nearly full disk is compacted again only when a feed has changed, which an abandoned load does not do.

**Fixes.** The same check now runs during the staging, on the tables of what has been sent, each time that half of the tightest leader's spare room may have been used. And the end of a load asks for that compaction too.

A pass over the sorted rows before any is sent would have refused at once, but would merge and compress every load twice.

**A first form was wrong.** Each check asked the first follower for the nodes, so an independent test of the fix had a load that fitted abandoned while that follower restarted. It is now asked only at the start and at the end, and either answer will do. `bulk_load_fails_while_first_follower_restarts.py` shows that, and with `MB=40 AT=6 DOWN=7` the older bug of a restart across the end.

**Cost.** One more round of reports at a load's start, and more only on a disk that it nearly fills. Each waits for the chunks in flight, and for a leader that is paused: beside one, staging 120 MB took 10 s instead of 4.

**What is left.** A load can still take a disk that was close to its mark past it. Clients' writes are then refused until the load gives up, after two minutes, or is interrupted.

**Tests.** `abandoned_bulk_load_keeps_disk_full.py` fails without the second fix. The finder's script for the first failed in three runs of three, and holds now. CI runs `a_bulk_load_that_would_fill_the_disk_as_it_is_staged_is_abandoned_and_its_room_is_freed`.
