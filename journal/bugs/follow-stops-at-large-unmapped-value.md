# A large value in a column that is not mapped stopped `liana follow`

**It is fixed**, by a new copy.

**Found by** an independent test of the connectors.

**How it showed.** A row with a `bytea` of 65 MiB stopped the command at every start, with an error that named no remedy (`follow_stops_at_large_unmapped_value.py`).

**Cause.** PostgreSQL streams whole rows, and the library refuses a message of over 128 MiB.

**Fix.** The command copies the tables again by itself, which reads only the mapped columns, and goes on behind that row. It does so only if the stream has shown [its witness](follow-trusts-recreated-slot.md) and PostgreSQL has not restarted since. Otherwise it stops, and names `--copy-again`.
That can happen after a start, since the library drops the messages that came together with the large one. It cannot name the table.

**Not chosen.** A column list in the publication needs PostgreSQL 15, and makes it [refuse updates](follow-column-list-leaves-updates-refused.md) under `REPLICA IDENTITY FULL`. To skip the message would take a fork of the library.

**Test.** `a_huge_value_in_a_column_that_is_not_mapped_stops_nothing`.

**Cost.** A whole copy for each such row that comes while the command streams.
