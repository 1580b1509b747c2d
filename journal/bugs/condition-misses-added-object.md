# A block's condition did not see the block's own `OBJ.ADD`

**How it showed.** `OBJ.ADD`, and then `OBJ.PUT id ... IFVERSION 0` with the id that the add would get, replaced the new object (`testing/defects/writes/condition_misses_object_added_by_its_block.py`).

**Cause.** Conditions are checked before any write is made, and so before the new object has an id.

**Fix.** A block's new object never gets an id on which the block has a condition.

**Test.** `a_new_object_does_not_get_an_id_that_its_block_requires_to_be_absent`.

**Cost.** Format 10, because replicas must choose the same id. Formats 8 and 9 keep the bug.

**Review.** An independent reviewer read the change and reran its reproduction, which held.

**Review.** A second reviewer sent 150 blocks that mixed up to three adds, with `NEAR`, `HOME` or `ONCE`, with conditional puts, updates, deletes and merges of the next ids, in any order, and killed a leader halfway. No add got an id that had a condition, and each kept its data.
