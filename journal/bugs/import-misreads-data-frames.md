# An import misread two kinds of file that a data frame writes

**It is fixed.**

**Found by** an independent test of the clients and connectors.

| How it showed, with an exit of 0 | Cause | Fix |
|---|---|---|
| An export with one binary object went through pandas. The import then gave every object the data `{"data": ..., "data_base64": ...}`. | Each line had both fields, one of them null, and a line with two fields is taken for an object of its own. | Of those two, a null one does not count. `--data data` takes `data_base64` too, where `data` is absent. |
| A first column called `Unnamed: 0` or `index` became `id1`. | Only a column without a name was known for row numbers. | So are the names that data frames and queries give them, whatever their digits and signs. The import asks for the flags. |

**What stays.** The first columns are the documented default, so row numbers under any other name still become ids. `row` is not among the names, since a sparse matrix has `row,column,weight`.

**Tests.** Rows of `a_version_and_a_ttl_are_about_the_object_only_beside_its_whole_data` and `a_link_never_starts_from_a_join_tables_own_key`, and the scripts `import_wraps_data_beside_null_base64.py` and `import_takes_row_numbers_for_ids.py`.

**Cost.** A file whose first column has such a name, and does hold ids, needs the flags.
