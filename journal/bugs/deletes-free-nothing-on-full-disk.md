# Deletes freed nothing on a nearly full disk

**It is fixed.** An independent test of the store found it, and an audit of the tests found the case of grown buffers, whose test 484e5a59 had removed.

**How it showed.** On a disk of 8 GiB, a quarter of the objects were deleted and nothing was freed. The leader filled the disk to zero again and again, and refused some deletes.
By reading, a leader with 2 GiB of log could not reopen its store with a reserve of 256 MiB, after another program had filled its disk.

**Cause.** Each table of level 0 spans all keys, so that level is merged whole, with the whole next level. Each could hold 3 GiB, or 24 GiB with grown buffers, whatever was free.

**Fix.** There are four rules.

1. **The buffers follow the free disk**, by [the rule](../../server/node/src/disk/rocks/database/growth.rs) that already shrank grown ones. It now goes on below the usual size, down to 2 MiB. The store's own writes therefore never make a merge that does not fit.
2. **A compaction leaves the last 64 MiB**, or a thirty-second of the disk, to the log and the flushes. It fails instead, which loses nothing.
3. **If level 0 cannot be merged whole, it is merged in parts.** That takes a disk that was filled at a stroke. RocksDB's own compactions are [suspended](../../server/node/src/disk/rocks/database/levels.rs), which also lifts the stall that had stopped flushes at 47 tables, and a full compaction moves the oldest tables down as they fit.
4. **The reserve grows with the store**, up to 2.5 GiB, which holds the longest log. A failed pass releases it.

| Option | Why not |
|---|---|
| Count both levels in the headroom | A disk of 8 GiB would hold 2 GiB of data, and some disks would be nearly full at the upgrade. |
| Shrink the tables with the buffers | A full compaction of 2 TB would leave millions of files. Only `max_compaction_bytes` shrinks, which cuts the upper levels' tables. |

**What failed.** The first pass in parts failed at once: a compaction that has run out of space keeps its output for a second. It then failed near its end, when RocksDB's own compactions had resumed and took the room. A step that fails now waits for those, and is tried once more.

**Tests.** `deleting_a_quarter_frees_it_on_a_disk_that_is_small_for_its_buffers_and_that_disk_never_fills`, `deletes_free_space_although_the_disk_has_no_room_to_merge_level_0`, `a_compaction_leaves_the_last_of_the_disk_to_the_log`, `the_reserve_reopens_a_store_whose_buffers_have_grown`, and the restored `a_store_whose_buffers_have_grown_takes_deletes_and_heals_when_another_program_fills_its_disk`.
In `limits/deletes_free_nothing_on_full_disk.py`, deleting 744 MiB now frees 749 MiB, and no delete fails. No store of a real size has grown its buffers and then lost its disk: that case has only models and arithmetic.

**Cost.** With under 16 GiB free, a leader's buffers are smaller, so it rewrites each row more often. A store of over 4 GiB always holds its reserve. While level 0 is merged in parts, the parts are rewritten once for each later part.

**What is left.** The Raft logs' tables are still merged whole. If a member has been away for long, that merge may not fit, and is then tried again until the logs are truncated.

## The buffers swung with the memory

A review of the design inferred that the buffers could be resized every few seconds, since the memory that the tables' summaries leave swings with compactions. They now grow only with a quarter more memory than they need.
The test is `the_buffers_do_not_follow_each_swing_of_the_tables_summaries`.
