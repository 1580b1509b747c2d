# A crash and a salvage left half of a very large block

- **How it showed.** A standalone server was killed just after it had ingested a block of 700 retypes, and lost its MANIFEST. After `liana recover`, every link was in both lists, and `liana check` saw nothing wrong.
- **Cause.** A salvage takes an ingested table for the oldest, so [the batch's rows are written once more](retype-blocks-exhaust-leader.md). Nothing finished that after a crash. The table's new rows then survived a salvage,
  among them the block's `ONCE` key, while its deletions lost to older rows.
- **Fix.** A [folder beside the store](../../server/node/src/disk/rocks/large_batch.rs) has the table and its keys until the rewrite is synced. The next start finishes the rewrite, and after a salvage it first ingests the table again.
- **Tests.** `a_salvage_keeps_the_whole_of_a_large_batch_that_a_crash_has_interrupted` and `damage_to_the_files_of_an_interrupted_large_batch_is_like_any_other`.
- **Cost.** Six more syncs for a batch of over 32 MiB. An earlier release deletes the folder, as it does any scratch folder.

**Review.** A salvage brings back the rows in such a batch's deleted ranges, which are not written again. A running shard deletes only expired `ONCE` keys in that way. The review also found [a start that forgot the batch](full-disk-forgets-large-batch.md).
