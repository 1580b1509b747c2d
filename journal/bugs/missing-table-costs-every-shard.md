# A table that was lost during its compaction cost every shard of its leader

**Found by** the review of [an earlier fix](../synced-position.md#wrong-guesses).

**How it showed.** A leader died during a compaction that had finished an output, and an input was missing at the next start. The whole store was salvaged, so every replica was rebuilt, or refused until `liana recover`.

**Cause.** The start could either repair, which gave up the rows that only the unlisted output had, or salvage, which made every row suspect.

**Fix.** It does both. It [salvages](../../server/node/src/disk/rocks/recovery/salvage.rs) into a scratch folder, and copies only the missing table's range into the repaired store. That range is listed as unreadable, like any missing table's, so only a recovery uses its rows.
The rest is right, because the MANIFEST's other tables and the log have every synced batch.

**Tests.** `the_output_of_its_own_interrupted_compaction_does_not_add_to_the_cost_of_a_missing_table`, which was an expected failure, and `a_recovery_gets_the_rows_that_only_the_output_of_an_interrupted_compaction_has`.

**Cost and limits.** The start takes the time and room of a salvage, and writes the range once more. It still salvages everything if the space has no table left, or if the table is one of the Raft logs'.
Those tables span all busy shards anyway, and a recovery lists the entries of a salvaged log, but not those in an unreadable range.
That is a known issue.

**Review.** An independent test of the store found no loss. But in five runs of five on a small standalone server, every shard still refused, because the lost table was new and spanned them all. The fix helps only where tables are narrower, as in a large store.
