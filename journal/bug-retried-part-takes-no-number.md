# A retried part whose keys were lost shifted the outbox's numbers

Fixed from format 10 on. It was found in the review of [the padding](bug-recovery-shifts-outbox-numbers.md).

- **Symptom.** A copy had lost `ONCE` keys, and its log ended with the retry of a block's part with a link, and further blocks. One of those never reached its other shard.
- **Cause.** A retried link puts an empty row in the outbox, but only if its key is found. The padding covered refused commands, and not the writes of a part.
- **Fix.** [Such a write](../core/store/src/state/blocks.rs) takes its number whether or not it finds its key.
- **Test.** `a_retried_part_takes_its_numbers_even_if_its_keys_are_lost`, which failed without the fix.
- **Cost.** One empty row for each such link. In format 10, the simulator can no longer tell from the numbers that a shard has forgotten a part's key too soon. It still can in the older formats, which expire keys by the same code.
