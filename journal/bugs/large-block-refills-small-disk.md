# One large block filled a small disk again and again

**It is fixed for the primary's disk.** An independent test of the core found it.

**How it showed.** A disk of 1 GiB with 150 MiB free took a block of 1,000 retypes of 64 KiB links. Applying it ran out of space, the store was reopened, and it was applied again, with no end. Half of the other shards' deletes failed.

**Cause.** The block was admitted by its own few bytes. What it moves is in the feed, a spill file, a table, the write-ahead log and a flush at once, which is more than a small disk's headroom.

**Fix.** A primary [refuses a block](../../core/store/src/store/disk_space.rs) unless its disk has 640 KiB free for each retype. It cannot know the links' sizes without reading them, so it assumes the largest.

**Tests.** `a_block_that_would_fill_a_small_disk_as_it_is_applied_is_refused_and_its_parts_are_not`, and `store/large_block_refills_small_disk_for_ever.py`.

**Cost.** With under 625 MiB free, a block of 1,000 retypes is refused even if its links are small.

**What is left.** The primary knows only whether the other disks are nearly full, and it judges each block alone. So a replica with a much smaller disk, or many such blocks at once, may still meet this, until space is added. Neither was tried.
