# A recovery deleted the rows of intact tables

- **How it showed.** One bad byte in a table of 3 KiB made `liana recover` delete all 20,000 objects, which lay in other tables (`recover_drops_rows_of_intact_tables.py`).
- **Cause.** The keys that a lost table or block spans are unreadable, since older rows there may be stale. A small new table spans every shard, and a recovery cleared every unreadable range.
- **Fix.** A recovery marks the copy as unverified, and then makes the ranges of its objects and links readable again (`Engine::accept_loss`), with whatever rows the other tables have. The counters are still cleared,
  because a stale applied index would repeat writes. ([The other bookkeeping is kept](recovery-drops-intact-bookkeeping.md).) A second kind of damage row for whole tables would have needed a format, and would have missed a single bad block, which can span as much.
- **Test.** `a_recovery_keeps_the_rows_of_intact_tables_that_a_lost_table_spans`.
- **Cost.** Within the ranges that the operator accepts, an item can come back with an older value, or after its deletion, where it used to be absent. Such a recovery reads all of the shard's items.

**Review.** An independent reviewer found that the [bookkeeping of intact tables](recovery-drops-intact-bookkeeping.md) was still dropped, and that this fix made a recovery [ignore a complete log](recovery-ignores-complete-log.md). Both are fixed. Twelve stores with random bad bytes in up to four tables all opened and were recovered, and gave no wrong value.
