# `liana recover` omitted the blocks of which only inverse links survived

**Status: fixed** from format 14 on. Of an earlier copy, the command says that it cannot tell.

**Who found it.** An independent test of where mechanisms cross.

**How it showed.** In [the reproduction](../../testing/defects/blocks/recover_misses_blocks_kept_as_inverses.py), a shard loses 40 blocks, such as a post with its link to its author. 19 were listed, with no warning.

**Cause.** The search goes by origins, and an inverse write had none. A block whose writes the lost shard had all ordered left no trace.

**Fix.** A block's inverse writes carry its origin, and the destination's feed marks where they begin and end.

**Not chosen.** To make that the origin of their changes would have needed no new mark. But a backup goes by origins to decide what a moment includes, and by their absence to recognise an inverse.

**What stays.** A lost block or part of nothing but links is listed, although the repair may complete it. No survivor knows that it had no other write.

**Test.** `a_recovery_lists_the_blocks_of_which_only_inverse_links_survive_or_says_that_it_cannot_tell`.

**Cost.** About 15 bytes for each inverse write of a block, in the outbox and the destination's log, and about 20 in its feed for each block. Single writes pay nothing.
