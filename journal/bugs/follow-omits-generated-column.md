# `liana follow` left out a generated column in silence

**Status: fixed.**

**How it showed.** Found by an independent test of the connectors. With the default `columns`, objects lacked a generated column, and `--compare` passed (`testing/defects/tools/follow_omits_generated_column.py`). By reading, a table whose rows an extension stores would pass the checks and stream nothing.

**Cause.** Generated columns were dropped from the catalog's list before the default was made from it.

**Fix.** Such a table is refused until `columns` is listed. So is a table whose access method is not the heap's, or that Citus distributes. Those two are tested with stand-ins, and not with real extensions.

**Tests.** `a_table_that_cannot_be_followed_is_refused_before_anything_changes`, which fails on 1d5d46e6. The test of every type had such a column and expected it to vanish, so that column is gone from it.

**Cost.** A running migration of such a table stops until its mapping lists the columns.
