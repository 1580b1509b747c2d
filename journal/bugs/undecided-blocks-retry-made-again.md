# A recovery took the retry of an undecided block for a first attempt

Fixed. It was found by reading. [The shifted numbers](recovery-shifts-outbox-numbers.md) had hidden it, so it came with their fix, in format 10 alone.

- **Symptom.** A log ended with a block with `ONCE` whose condition asked about a lost object, a write that replaced the object, and the block's retry. Another shard had had the first attempt's part, and added its object a second time.
- **Cause.** A block that [cannot be decided](undecided-block-misleads-recovery.md) saves no key, and the retry's condition could be decided again.
- **Fix.** For the rest of the log, every block with that key is undecided too.
- **Test.** `the_retry_of_an_undecided_block_is_not_made_as_a_first_attempt`, which failed without the fix.
- **Cost.** If the first attempt had been refused and the second made, the second is lost with it.
