# `liana import` refused a row whose first column began with a byte order mark

**How it showed.** A valid row was skipped with "a quote is not closed where its column ends", although it had no quote.

**Cause.** The parser is reset for each row, and so dropped the mark as it would at the start of a file. [The check of quotes](import-drops-quotes.md) then found that the field differed from its text.

**Fix.** The parser is first given an empty line. Only a mark at the start of the file is dropped.

**Test.** `a_byte_order_mark_is_text_except_at_the_start_of_the_file`.

**Cost.** None.
