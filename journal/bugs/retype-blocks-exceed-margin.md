# A block of retypes took a leader past its margin of memory

It was found after [an earlier fix](retype-blocks-exhaust-leader.md).

The margin was still exceeded: `testing/defects/known/retype_blocks_exceed_leader_margin.py` took a leader with `--memory 256MiB` to 651 MiB, since RocksDB made two more copies of a block's rows.

**Within the margin.** Three more changes were needed, and none changes a format.

- A batch of over 32 MiB in the graph alone is [written to a table file, and ingested](../../server/node/src/disk/rocks/large_batch.rs). That is atomic and makes no copy. A salvage takes an ingested table for the oldest, so the rows are then written once more, in pieces.
  A large entry's trimming of the feed follows in a later batch. In case a crash loses that, a replica's first trimming starts at the beginning of its feed. This change alone left the peak at 638 MiB.
- Each piece of the feed waits for the one before. That left 598 and 652 MiB, of which about 200 had been freed, and were kept by the allocator.
- The leader returns freed memory to the system between the pieces, and whenever it has used half of its margin.

The script now peaks at about 420 MiB, where 556 are allowed. Four such blocks at once, with their inverses on other shards, peaked at 452 and 457 MiB, and at 492 and 494 in format 9, against 715 before. Those runs were on four cores of a busy machine.
The tests are `the_largest_blocks_of_retypes_keep_a_leader_within_its_margin`, `a_large_batch_that_goes_through_a_table_has_the_effect_of_any_other` and `a_salvage_keeps_the_rows_of_a_large_batch_and_not_those_that_it_replaced`.
Such a block's rows now reach the disk once more, and its worker waits for the engine while it applies the block. Four such blocks on their own shards took 3.6 and 4.2 s, against 2.7 and 3.5.

**Second review.** A standalone server was killed six times, and had its power cut six times, around the ingestion. Each time the block was whole. But a crash followed by a salvage [left half of it](salvage-splits-large-batch.md),
and a full disk during the rewrite [stopped the leader](full-disk-deadlocks-stalled-write.md). Both are fixed. The call that returns freed memory passes no buffer, and is sound.
