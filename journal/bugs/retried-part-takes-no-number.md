# A retried part whose keys were lost shifted the outbox's numbers

Fixed from format 10 on. It was found in the review of [the padding](recovery-shifts-outbox-numbers.md).

- **Symptom.** A copy had lost `ONCE` keys, and its log ended with the retry of a block's part with a link, and further blocks. One of those never reached its other shard.
- **Cause.** A retried link puts an empty row in the outbox, but only if its key is found. The padding covered refused commands, and not the writes of a part.
- **Fix.** [Such a write](../../core/state/src/blocks.rs) takes its number whether or not it finds its key.
- **Test.** `a_retried_part_takes_its_numbers_even_if_its_keys_are_lost`, which failed without the fix.
- **Cost.** One empty row for each such link.

**Review.** The numbers no longer showed the simulator whether a shard has a part's key, which made it weaker. It now [looks each such key up](../../testing/sim/src/history/replica_checker.rs) in the first replica that applies the retry.
With keys that expire after a minute or two, `a_retried_part_that_is_delivered_minutes_late_finds_its_key` passed without that check, and fails with it.

**Review of the checker.** It is as strict as at d587dc31. The older formats are checked as before. A missing key showed only through the outbox row of a write with an inverse on another shard, and in format 10 exactly those keys are looked up, both for presence and for absence.
With keys that expire early, the story failed in that lookup.
