# A recovery refused conditions that an undecided block could not have affected

- **Symptom.** After [an undecided block](undecided-block-misleads-recovery.md), the end of the log lost conditional writes that had succeeded: on an object that the block had only linked, on one that had been put again since, and on an id from an earlier `OBJ.NEWID`.
- **Cause.** An id's object and lists were in doubt together and for good, and so was every absent object once the block had taken an id.
- **Fix.** Objects and lists are kept apart. A put or a delete ends an object's doubt, and only ids above the shard's last one may have been added.
- **Tests.** `an_undecided_link_does_not_put_its_objects_in_doubt`, `conditions_hold_again_once_the_log_has_replaced_an_object_of_an_undecided_block` and `an_id_that_was_handed_out_before_an_undecided_block_is_not_in_doubt`. Each failed without the fix.
- **Cost.** None.

**Review.** The same entries were applied to an intact shard and to a salvaged copy. That showed that [versions shift](recovery-shifts-versions.md), and that [a refused merge was made](recovery-makes-refused-merge.md). Both are fixed.
