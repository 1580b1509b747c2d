# `liana follow` turned some arrays into strings

**Found by** an independent test, which compared each column with PostgreSQL's `to_jsonb`.

**How it showed.** A `box[]` became one string, and an array of a domain over `int[]` an array of strings. `--compare` exited with 0, since it converts rows in the same way.

**Cause.** The query that resolved types stopped at the first array, and left out those whose delimiter is not a comma.

**Fix.** Domains and arrays are resolved to any depth, each array with its elements' `typdelim`. `int2vector` and `oidvector` are arrays too, as in `to_jsonb`.

**Test.** `every_array_arrives_as_an_array_and_a_flattened_one_differs`, which asks PostgreSQL for the expected JSON.

**Cost.** A table with such a column gets another fingerprint, so its migration stops until `--copy-again`. The delimiter is kept out of the fingerprint, so that no other does.
