# A recovery left out writes that it could have decided

Fixed. It was found in the review of [the lost ranges](recovery-forgets-lost-ranges.md), and was never released.

- **Symptom.** The end of a log deleted a lost object, and then created it with `IFVERSION 0` in a block with an `OBJ.ADD`. A real recovery lost that block and the shard's later new objects, all of which were acknowledged.
  Likewise, a unit test lost a `LINK.DEFINE` when a lost range spanned a catalog that lay in an intact table.
- **Cause.** Any absent object in a lost range counted as unknown, and so did any catalog in one.
- **Fix.** An object is known once the log has put or deleted it. So is the catalog, if it has the version that the counters name, which they do from format 10 on.
- **Tests.** `conditions_hold_again_once_the_log_has_deleted_a_lost_object` and `a_type_in_the_log_is_defined_if_a_lost_range_only_spans_the_latest_catalog` failed without the fix.
- **Cost.** A recovery remembers the id of each object that the end of its log puts or deletes.

**Review.** `no_write_is_made_that_had_been_refused_after_the_log_has_replaced_a_lost_object` compares 4,096 sequences of writes and blocks with an intact shard, and found nothing. An undecided write puts a known object in doubt again.
The set has at most one id for each write in the end of the log, which is in memory already, and is dropped with the recovery.
