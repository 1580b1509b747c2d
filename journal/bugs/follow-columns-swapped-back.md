# `liana follow` kept another column's values after two columns had exchanged their names for a while

**How it showed.** Two columns exchanged their names, a row was inserted, and they changed back. The object had the wrong column's value, and `--wait` succeeded.

**Cause.** The stream knows columns by name, and the catalog again had the numbers that the checkpoint had.

**Fix.** An exchange alters two columns. So the tables are copied again once a mapped column and any second column have been altered since the copy.

**Test.** `rows_that_were_written_while_another_column_had_a_mapped_name_are_copied`.

**Cost.** Harmless changes to two such columns cost a new copy too. The checkpoint holds a number for each column.

**Review.** A reviewer exchanged the names within one transaction, while the command was stopped, through a partition's parent, and with a column that was added and dropped again. The values were right after `--wait` each time.
