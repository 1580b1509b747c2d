# A block on many large objects stalled its worker's other shards

**Who found it.** The author of [the fix of that block's memory](conditional-block-exhausts-leaders.md), by reading.

**How it showed.** In the simulator, a block of 100 conditional deletes whose objects did not fit in the prefetch's memory read them from the disk on its worker's thread.

**The cause.** The prefetch drops the rows for which it has no room. Every write then read its whole object again, and a conditional one twice, although only a merge needs the data.

**The fix.** In place of such a row, the prefetch keeps the object's version, type, deadline and size. Every write but a merge needs only those. A merge is charged by that size before it reads the data, and a block may merge only 16 MiB. No outcome changes, in any format.

**Not chosen.** A row of its own for each version needs a new format, and one more row for every write.

**The test.** `a_block_on_more_objects_than_the_prefetch_can_hold_reads_none_on_its_worker`. Half of the simulator's seeds give the prefetch almost no memory, and so use the new path.

**The cost.** One small allocation for each write to an object that exists. The block's own shard still waits while the readers fetch its gigabyte.
