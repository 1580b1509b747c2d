# `liana follow` deleted another table's object in a shared id space

**How it showed.** In `follow_deletes_row_of_other_table.py`, rows moved from `drafts` to `posts` with their keys, and about half of the objects were lost.

**The cause.** A batch had a delete and a put of one id, which were sent in any order, and the delete ignored the object's type.

**The fix.** In id space 0, a batch first reads the objects that it is to delete, deletes only those of the table's own type, and waits for that before it writes anything else. A batch that is repeated after a crash therefore spares the new object too. Ending the batch between the two changes would not have helped a row that is inserted and deleted again while the other table has its key.

**The test.** `a_row_that_moves_to_another_table_of_its_id_space_keeps_its_object`, in [silent_changes.rs](../../cli/tests/processes/follow/silent_changes.rs).

**The cost.** A batch that deletes objects of id space 0 takes two more round trips.

**Review.** An independent reviewer moved rows back and forth between two tables through 50 kills and restarts. Nothing differed at the end.
