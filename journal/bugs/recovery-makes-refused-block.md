# A recovery made an isolated block whose client had been told `CONFLICT`

**Status: fixed,** in every format.

**Who found it.** An independent test of where mechanisms cross.

**How it showed.** In [the reproduction](../../testing/defects/blocks/recovery_makes_refused_block.py), two leaders' disks are copied a moment apart, the second while a block waits. The block is refused. After `liana recover --restored --all`, it is made.

**Cause.** A recovered copy gave up its undecided attempts, but kept their `Prepare` and vote in its outbox, ahead of the question that would cancel them. A decider that was recovered too had neither a record nor a cursor that showed them as old, and decided the attempt anew.

**Fix.** A recovery empties every row of its outbox that leads towards a commit. The attempt then times out, unless its decider had committed it already.

**Test.** `a_recovered_opener_asks_nobody_to_commit_a_block_that_its_lost_history_may_have_refused`.

**Cost.** None outside a recovery, which rewrote those rows anyway. A block that was in flight, and that could have been committed, is now aborted. Its client had got `UNKNOWN`.
