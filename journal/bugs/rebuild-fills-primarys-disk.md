# The log that was kept for a rebuild filled the primary's disk

**It is fixed.** An independent test of [an earlier fix](rebuild-outrun-by-writes.md), f7eb823d, found it.

**How it showed.** A graph of 40 MiB lay on disks of 400 MiB, and was overwritten at 5 MiB/s while a replica was rebuilt at 512 KiB/s. The primary ran out of space, its store failed, and writes got `UNKNOWN` and `UNAVAILABLE`.

**Cause.** The log was kept until the disk was nearly full. But it takes a multiple of its size, and dropping it frees space only after a compaction, for which no room was left.

**Fix.** The logs of a node together exceed their limit by at most [an eighth of the room](../../core/store/src/store/disk_space.rs) that is left before the disk is nearly full. As before f7eb823d, each may always keep the size of what has been sent.

Each figure is the peak of one run of `rebuild_fills_primarys_disk.py`, in MiB of 400.

| | 5 MiB/s | 8 MiB/s |
|---|---|---|
| Before f7eb823d | 249, 276 | 360 |
| Until the disk is nearly full | 399, and it failed | Not run |
| A quarter of the room, on top of what has been sent | 336 | 397, and writes failed |
| A quarter, or what has been sent | 316 | 397 |
| **An eighth, or what has been sent** | 276 | 302 |

**Test.** `the_log_that_is_kept_for_a_snapshot_leaves_the_disk_room`, which fails without the fix.

**Cost.** A rebuild during which more than that is written is outrun again, and starts anew until the writes slow down or `--snapshot-rate` is raised.

An independent test of the fix saw a peak of 361 MiB at 8 MiB/s, with no failure.
