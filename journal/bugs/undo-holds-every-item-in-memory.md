# An undo holds every changed item in memory

**It is fixed for the data, and open for the number of items.**

**Found by** a reading of the manual, and measured by an independent test of backups.

**How it showed.** An undo of large objects took three times their size in memory.

**Cause.** The plan had each item's earlier row, and thousands of commands had copies.

**Fix.** The earlier data lies in a temporary file without a name, and is read when its write is sent.

**What is left.** Each item still has an entry in the plan. Verdicts depend on items of other shards, such as a link's objects and a block's other writes, so the plan cannot simply be made one shard at a time. A single backup likewise holds all late writes of its cut.

**Tests.** `the_earlier_data_is_not_held_in_memory`, which fails with the old program. `nor_is_anything_else_for_each_item` is expected to fail.

**Cost.** One write and one read of the file for each item that has data.

With all the fixes to the undo since 1d5d46e6, one of 110 items took 0.21 and 0.26 s in place of 0.17 and 0.18, and one of 55,000 took 4.05 and 4.11 s in place of 2.91 and 3.21.
Those were alternate runs against a standalone server, on four cores of a shared machine, and the new program was built without LTO. With 200 MiB of earlier data, the peak fell from 253 MiB to 48.
