# A recovery dropped the ONCE keys, purges and inverse writes of intact tables

- **How it showed.** After a standalone server had lost other tables, `liana recover` dropped an acknowledged `LINK.CLEAR` that had not finished (`recover_drops_intact_bookkeeping.py`). It also made retries apply a second time.
- **Cause.** A recovery [kept the objects and links](recovery-drops-intact-rows.md) in an unreadable range, and cleared all other rows there.
- **Fix.** It also keeps the outbox, its cursors, the `ONCE` keys, the purges and the highest link type. Two things follow from the loss of the counters. The shard's age is raised to that of its newest `ONCE` key, since the keys are filed by age.
  And outbox rows that lie far below the present backlog are deleted again, since the renumbering would visit every number in between.
- **Tests.** `a_recovery_keeps_the_rows_of_intact_tables_that_a_lost_table_spans`, `a_retry_meets_its_first_attempt_after_a_recovery_that_has_lost_the_age_of_the_shard`, and `an_inverse_write_of_an_earlier_history_that_damage_has_brought_back_is_dropped`.
- **Cost.** A retry can get the reply of a first attempt whose object was in the lost table. A finished purge can run again, and [spares later links](returned-purge-deletes-link.md).
- **What remains.** The change feed starts afresh in every new history. The log's unapplied end is not used when the applied index lies in an unreadable range.

**Review.** An independent reviewer lost the table in which purges had finished, on real processes. A purge that came back [deleted later links of short lists](stale-rows-outweigh-head.md), which is fixed. By reading, a destination skips an outbox row that comes back, unless its cursor has gone back too.
