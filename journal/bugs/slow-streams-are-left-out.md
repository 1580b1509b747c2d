# On slow disks, changes reach a waiting consumer many seconds late

**How it showed.** In [the check of the promises](../../testing/promises/PROMISES.md), profile `slow`, seed 969308, 3,352 of 14,533 changes came over a second late, during two backups that followed a restart of every node.
In `backup_on_slow_disks_delays_the_feed.py`, with reads of 50 ms and leaders of 1 MiB, 94% came late, and the last after 40 s. At 640513e4 it was the same.

**Cause.** One thread read all of a leader's pages in turn: those of the feed, which took up to 0.3 s each, and those of the backup, which took up to a second.
A command [leaves out](../../core/follower/src/feed/command.rs) the streams that have not answered a second after it began, and their pages are then read for nobody.
Those streams fell further behind, so their next pages needed more reads.

**Fix.** Each page of the feed is [a read of its own](../../core/leader/src/feed.rs), and four threads serve only those. In two runs of the script, 3% and 6% of the changes then came late, and the last after 1.6 s.

**Test.** `each_page_is_a_read_of_its_own_in_a_lane_that_backups_do_not_use`.

**Cost.** Four threads, and their share of a slow disk. Thirty consumers of a backlog of 1 MB objects raised a leader's memory by 89 MiB, and by 34 MiB before.

**Failed attempts.**

- With threads only for the consumers that had kept up, 35% came late. A stream that is two seconds behind counts as a backlog, and stayed behind the backup.
- With 8 threads the script held in three runs of four, and with 16 in all four. But those thirty consumers then raised the memory by 150 to 200 MiB, which is too much of a leader's margin.
- To read fewer pages at once after a large one still let the first sixteen take up to 170 MiB.

**Review.** The test fails if the pages share the backup's lane. With only the feed's threads hung in a read, `/health` failed after 30 s, and passed again once the disk answered.
Nine consumers in three regions got the same complete streams, in order, through a slow disk, a restart and a leader that was wiped and rebuilt. A recovery was only read: a page and its view of the feed still come from one snapshot.
With `--memory 256MiB`, 200 consumers of a backlog of 1 MB objects took a leader to 305 MiB, and to 228 MiB before. Its cache of items was not full, so such a load can use up the ordinary margin, but not that for the worst clients.

## The last 5%

**Cause.** The late changes were in memory. But a page's iterator seeks in every table of the feed that spans its shard, one after another, and only one scan in 16 cached the blocks that it read. So each page read the same blocks again.

**Fix.** A page [first seeks with caching on](../../server/node/src/disk/rocks/snapshot.rs). In three alternating runs of the unchanged script, no change then came late, and the last came after 0.2 s. Without it, 0.7% to 2.8% did, and the last after 1.4 s.

**Test.** `only_the_first_page_of_a_feeds_newest_changes_reads_its_tables`, which fails without the fix.

**Cost.** A second seek for each page, and about two cached blocks for each table and shard. The first page after a flush or a restart still waits for the disk.
