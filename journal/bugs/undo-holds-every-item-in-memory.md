# An undo holds every changed item in memory

**It is fixed for the data. Each item takes a third of what it did, but that stays open.**

**Found by** a reading of the manual, and measured by an independent test of backups.

**How it showed.** An undo of large objects took three times their size in memory.

**Cause.** The plan had each item's earlier row, and thousands of commands had copies.

**Fix.** The earlier data lies in a temporary file without a name, and is read when its write is sent.

**What is left.** Each item still has an entry in the plan's index. Verdicts depend on items of other shards, such as a link's objects and a block's other writes, so the plan cannot simply be made one shard at a time. A single backup likewise holds all late writes of its cut.

**Tests.** `the_earlier_data_is_not_held_in_memory`, which fails with the old program. `nor_is_anything_else_for_each_item` is expected to fail.

**Cost.** One write and one read of the file for each item that has data.

With all the fixes to the undo since 1d5d46e6, one of 110 items took 0.21 and 0.26 s in place of 0.17 and 0.18, and one of 55,000 took 4.05 and 4.11 s in place of 2.91 and 3.21.
Those were alternate runs against a standalone server, on four cores of a shared machine, and the new program was built without LTO. With 200 MiB of earlier data, the peak fell from 253 MiB to 48.

## The plan on the disk

Each item's plan now lies in a temporary file too, and only a sorted index of 40 bytes for each stays in memory. These are dry runs of a purge of links, on three shared cores, twice each and alternately. The new programs were built without LTO.

| Plan | 400,000 links | 3,000,000 links |
|---|---|---|
| In memory | 323 to 364 MiB, 1.3 to 2.0 s | 1,912 MiB, 9.6 to 12 s |
| In a file, with a system call for each access | 182 to 211 MiB, 4.0 to 4.7 s | 559 to 590 MiB, 35 s |
| In a file behind a cache of 32 MiB, which was chosen | 163 to 182 MiB, 2.1 to 2.3 s | 603 MiB, 14 s |

A whole undo of the 400,000 took 22 s, 33 s and 26 s, in one run each.

**The attempt did not remove the growth.** The index, the shuffled queue of writes, an entry for each list and one for each block still grow with the window. Each thread also holds the plans of the slice that it replays, and a purge's events are so small that a slice has hundreds of thousands.
An index on the disk was not built: every event since the full backup is looked up in it, and nearly all of them miss.

`undo_holds_plan_in_memory.py` fails with the old program. `nor_is_anything_else_for_each_item` had begun to pass, although the growth is still there, so its bound went from 200 MiB to 80.
