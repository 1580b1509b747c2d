# A move out of a lost list cost a recovery the writes that were delivered behind it

Fixed. It was found by reading, as a sibling of [the shifted numbers](recovery-shifts-outbox-numbers.md).

- **Symptom.** A log ended with a delivery of a large link's retype and a block's part. The link's list was unreadable. The recovered shard lacked the block's object, which the report had not listed as lost.
- **Cause.** A [move](retypes-block-the-outbox.md) carries no data, and a delivery stops at one whose data the destination lacks, so that the source sends it again. But the source had long trimmed those rows.
- **Fix.** In a recovery, [a move out of a lost list](../../core/state/src/moves.rs) removes the link, and the delivery goes on. The id's other lists then count as unknown, since the link may be moved again.
- **Test.** `moves_out_of_a_lost_list_do_not_cost_the_rows_that_were_delivered_behind_them`, which failed without the fix.
- **Cost.** The link is lost on this side with its list, even if the source still has the row. `liana check` finds it.
- **What a copy cannot tell.** An unverified copy has no unreadable range, so a delivery [still stops there](unverified-copy-stops-at-move.md). The operator is told that any of its rows may be missing.
