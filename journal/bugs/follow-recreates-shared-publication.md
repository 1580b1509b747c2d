# `liana follow` took other subscribers' tables out of its publication

**It is fixed.**

**Found by** an independent test of the tools.

**How it showed.** A table was added to the mapping. After `--copy-again`, a PostgreSQL subscriber of the same publication missed another table's rows, with no error.

**Cause.** A publication that did not fit was dropped, and created again with only the mapped tables. `--finish` dropped it too.

**Fix.** A publication that has other tables only gets the missing ones. If that is not enough, the command changes nothing and stops. `--finish` leaves one that names other tables, and says so.

**Test.** `another_subscribers_table_stays_in_the_publication`.

**Cost.** The options, row filters and column lists of such a publication must be corrected by hand.
