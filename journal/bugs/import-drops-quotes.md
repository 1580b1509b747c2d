# `liana import` dropped quotes from text, and swallowed rows of a file with tabs

**How it showed.** The field `"Hello" she said` was stored without its quotes. In a `.tsv` file, a text that began with a quote took in all rows up to one that ended with a quote. The command exited with 0. `--id1` of the second column also made self-links.

**Cause.** The parser tolerates text after a closing quote, and only fields with a line break were checked. Files with tabs were read as quoted, though databases do not quote them.

**Fix.** Every field must equal its text when it is written out again. A file with tabs is quoted only if it begins with a quote, which an export now does, or if `--quoted true` says so. Otherwise a column that begins with a quote is reported, unless `--quoted false` says that it is text. One column cannot be both ids.

**Test.** `quotes_are_never_dropped_from_a_text` and `a_file_with_tabs_is_taken_for_quoted_only_if_it_begins_with_a_quote`.

**Cost.** An export with tabs has a quoted header, or only quoted columns if it has no header. Those of earlier releases need `--quoted true`.

**Review.** An independent reviewer exported and imported quotes, tabs, line breaks and a byte order mark, as CSV and with tabs, with and without a header. Every byte came back.

**Review.** A second reviewer imported 400 random files of quotes, delimiters, line breaks and marks, with each kind of quoting and either column first. Each row of a valid file was imported exactly, or was reported.
Some were [reported wrongly](import-refuses-byte-order-mark.md). Unquoted text that happens to be valid CSV with another meaning is read as CSV, as it must be.

An import once refused a headerless export with tabs whose first row's data had a newline, and asked for `--quoted true`. That is a refusal to guess which names its remedy, and breaks no promise.
