# A column's name that is not UTF-8 stops `liana follow`

**It is open.** Nothing is lost.

**Found by** an independent test of the fixes to `liana follow`.

**How it showed.** In a database with the encoding `SQL_ASCII`, a followed table gained an unmapped column with a Latin-1 name. The command ended at every start, and its error named no table. Another program's logical message with such a prefix does the same.

**Cause, by reading.** Such a database sends its bytes unchecked, and the library that parses the stream demands UTF-8 of every name. No fix has been tried.

**Test.** `follow_stops_at_unmapped_latin1_column_name.py` is an expected failure.
