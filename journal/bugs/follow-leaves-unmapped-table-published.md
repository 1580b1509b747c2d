# A table that had left the mapping stayed published

**It is fixed.**

**Found by** an independent test of the connectors.

**How it showed.** The table lost its primary key, and PostgreSQL refused its updates while `liana follow` ran.

**Cause.** A copy kept any publication that had every mapped table, and only mapped tables are watched.

**Fix.** `--copy-again` takes the last copy's other tables out of the publication, if its user owns that, and says so.
At first it took out every other table. An independent test of the fix showed that this cut off another subscriber.

**Test.** `a_table_that_has_left_the_mapping_takes_updates_without_a_replica_identity`.

**Cost.** None. Another owner must still do that by hand.
