# A publication's column list left PostgreSQL refusing updates

**It is fixed.**

**Found by** an independent test of the connectors.

**How it showed.** A table with a column list got `REPLICA IDENTITY FULL`. PostgreSQL refused its updates, and `liana follow` ran on.

**Cause.** The check for tables that refuse writes did not compare the list with the replica identity.

**Fix.** It does, so the table is taken out of the publication, and the command stops.

**Test.** `a_table_whose_column_list_lacks_part_of_its_replica_identity_is_unpublished`.

**Cost.** None.
