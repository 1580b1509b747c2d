# Writes and blocks that follow a block fail in a healthy cluster

**How it shows.** `writes_behind_a_block_are_refused.py` had 12 of 20 writes refused, and `pipeline_of_blocks_fails_with_no_fault.py` 5 of 12 blocks.

**The cause.** A write to one of a block's items waits in its session for that block's reply, while its own five seconds run.

**It is open.** No fix has been tried. Such a write could go through the block's coordinator, whose outbox keeps the order. A chain that still cannot finish should get `OVERLOADED`, and not `UNAVAILABLE`.
