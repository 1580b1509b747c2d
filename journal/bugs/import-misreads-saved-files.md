# An import misread files as people save them

**Status: fixed.**

**How it showed.** Found by an independent test of the connectors, and by one of suspected bugs. Each of these exited with 0.

| The file | What was saved |
|---|---|
| The header `id,data,` | Every object's data, wrapped in `{"data":...}` |
| JSON lines with `Data` | The same |
| Joined files with hashed keys, whose second header had a byte order mark, or other case | That header, as an object |
| An export without a header, and `--data 2` | Objects that never expire |
| JSON lines and a misspelt `--ttl` | The same |
| `"time":null` | The present time, where CSV gives 0 |
| `2024/3/1 9:05`, as a timestamp | `2024-3-1T9:05:00` |

**Cause.** Names were compared in four ways, a header was recognised only byte for byte, a column or a field that nothing named was ignored, and a timestamp's text was patched in place of being printed.

**Fix.** - One function compares names, and only named columns count towards "the only column is `data`".
- A row is a header if it has all of the header's names, in any order. In another order it stops the import, since the rows below it would be misread. A line that begins with a byte order mark is invalid.
- A row is invalid if an unnamed column after the data could be a TTL. A field of `--ttl` must be in one of the first lines, unless they are like an export's.
- A null time is 0, and a timestamp is printed from its parsed parts.

An id that another program has rounded, and printed in full, shows in no file, and is still imported as it stands.

**What failed.** Our first fix counted only named columns, so the header `,title,data`, whose id has no name, lost its titles. An independent test of the fix found that, and `an_id_without_a_name_counts_as_a_column` now covers it. It also found that a row's own `"Version":"3"` had come to pass for an export's, so in another letter case that field must have an export's 16 digits.

**Tests.** `tools/data/src/files/tests.rs` and `every_spelling_is_saved_in_iso_8601`; and `import_wraps_data_beside_empty_column.py`, `import_saves_timestamps_that_are_not_iso.py` and `headerless_import_drops_ttls.py` in `testing/defects/tools`. Two older tests changed: an export in capitals is now read, where it was refused, and a value that begins a line with a byte order mark now needs quotes.

**Cost.** Some files that were taken now need a flag, which the error names. A row whose id is a number costs one more pass over that id.
