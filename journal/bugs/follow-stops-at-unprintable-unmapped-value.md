# A value that PostgreSQL could not print stopped `liana follow`, although its column was not mapped

**Who found it.** An independent test of the clients and connectors.

**How it showed.** One byte of Latin-1 in a `SQL_ASCII` database, or a `bytea` of 512 MiB, ended the command at every start, with PostgreSQL's bare error.

**The cause.** The stream carries every column. [The earlier fix](follow-stops-at-large-unmapped-value.md) knew only the library's refusal of a large message, and here PostgreSQL failed before it had sent one.

**The fix.** PostgreSQL's errors for a value that is too large, or that it cannot convert, now also lead to a new copy, which reads only the mapped columns. In a `SQL_ASCII` database such bytes may be common, so there the stream takes them as they are, and only mapped values must be UTF-8.
A list of columns in the publication would need no copy. But PostgreSQL 14 has none, and it makes PostgreSQL refuse updates under `REPLICA IDENTITY FULL`.

**The tests.** `a_byte_that_is_no_utf_8_stops_it_only_in_a_mapped_column`, `a_value_that_postgresql_cannot_print_is_impassable_and_its_other_internal_errors_are_not`, and the scripts `follow_stops_at_unmapped_latin1_byte.py` and `follow_stops_at_unmapped_value_of_512_mib.py`.

**The cost.** A whole copy for each such row, outside `SQL_ASCII`.
