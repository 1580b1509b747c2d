# `liana import` refused the header `id,id` with text keys

**It is fixed.**

**Found by** an independent test of the fixes of imports.

**How it showed.** With the columns given by number, the error asked for names, and with names, for numbers. The previous release took the file.

**Cause.** [An earlier fix](import-drops-first-row-with-text-keys.md) accepted only a name as evidence of a header.

**Fix.** `--header` says so. Two id columns that are both called `id` need no flag.

**Test.** `a_header_whose_columns_of_text_keys_share_their_name_is_imported`.

**Cost.** None.
