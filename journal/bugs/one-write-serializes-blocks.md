# One single write made all of a connection's later blocks wait for each other

**How it showed.** Behind one `OBJ.PUT`, 169 of 200 pipelined blocks were refused with no fault, and a steady flow never recovered (`testing/defects/writes/one_write_serializes_later_blocks.py`).

**Cause.** A block could join a chain only when it arrived, and only if the block before it had started.

**Fix.** When a block starts, so do the held blocks that can now join its chain.

**Test.** `blocks_that_have_waited_for_one_write_start_together`.

**Cost.** None. A write that follows a block, and blocks with different coordinators, needed [a fix of their own](writes-behind-blocks-refused.md).

**Review.** An independent reviewer read how chains are extended, and [attacked the order of writes](pipelined-writes-reordered.md) with pipelines of blocks, single writes and purges. It held.
