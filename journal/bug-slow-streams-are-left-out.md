# On slow disks, changes reach a waiting consumer many seconds late

**Status: open.** No fix has been tried.

**How it showed.** In [the check of the promises](../testing/promises/PROMISES.md), profile `slow`, seed 969308, 3,352 of 14,533 changes came over a second late, during two backups that followed a restart of every node.
In `backup_on_slow_disks_delays_the_feed.py`, with reads of 50 ms and leaders of 1 MiB, 94% came late, and the last after 40 s. At 640513e4 it was the same.

**Cause**, as far as the history shows it. For up to ten seconds, reply after reply took a second and had one stream of six. A command [leaves out](../core/follower/src/feed/command.rs) the streams that have not answered a second after it began,
and their pages are then read for nobody. Those streams fall further behind, so their next pages need more reads. Why the first pages were slow has not been measured. A batch reads its pages one after another,
and after a restart of most voters each page also [checks its position](../core/store/src/read/feed.rs) on the disk.

**Still to try.** The follower could keep a page that comes late for the consumer's next command. The leader could keep its recent changes in memory, and read a batch's pages at once.
