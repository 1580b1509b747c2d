# A publication's column list left PostgreSQL refusing updates

**It is fixed.**

**Found by** an independent test of the connectors.

**How it showed.** A table with a column list got `REPLICA IDENTITY FULL`. PostgreSQL refused its updates, and `liana follow` ran on.

**Cause.** The check for tables that refuse writes did not compare the list with the replica identity.

**Fix.** It does, so the command stops. At first it took the table out of the publication. It now prints that statement, since it [changes no publication with a column list](follow-replaces-your-publication.md).

**Test.** `a_column_list_that_lacks_part_of_the_replica_identity_stops_it_with_a_statement_that_ends_the_refusals`.

**Cost.** None.
