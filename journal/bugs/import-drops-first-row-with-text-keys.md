# `liana import` dropped the first row of a CSV file with text keys

**Who found it.** A review of [the same fix for dumps](import-drops-first-row-of-dump.md).

**How it showed.** `--id-space user --id 1`, on a file with no header and without `--no-header`, took the first row for the header, and exited with 0.

**The cause.** Any text can be a key, and a column's number is found in any line.

**The fix.** One rule for every file with text keys: the first line is a header only if an id column is given by name. Otherwise the import is refused.

**The test.** `the_first_row_of_a_csv_file_with_text_keys_is_not_taken_for_a_header`.

**The cost.** A command that gave all of such a header's id columns by number must name one, or [add `--header`](import-refuses-repeated-header.md).
