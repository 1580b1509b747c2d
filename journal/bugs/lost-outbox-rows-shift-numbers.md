# A copy that has lost rows of its outbox numbers the end of its log wrongly

**Ended by the rule that [a damaged copy's log is never run](../damaged-logs.md).** The account below, with its tests, is that of d155d02d.

After a first fix, no row was applied twice on another shard. Such rows were still lost (`state::tests::outbox_padding::no_row_that_follows_a_lost_row_passes_for_a_duplicate`), and a lost cursor still repeated a part on the recovered shard (`state::tests::outbox_padding::a_copy_that_has_lost_a_cursor_makes_no_part_twice`).
It was found by reading, as a sibling of [the undecided block's numbers](recovery-shifts-outbox-numbers.md).

- **Symptom.** A backlog was unreadable, and the log went on with a block. After `liana recover`, a healthy shard made that block's part a second time. If only the backlog's last row was lost, a later link lacked its other side.
- **Cause.** A backlog's end is not stored, but is found by scanning its rows. A backlog that is lost whole begins again from the shard's highest number, which is too high, and one that has lost its end goes on too low.
  A copy that has lost a cursor applies other rows of a delivery than it first did, and so makes more or fewer rows of its own.
- **Fix.** The recovery finds out whether it knows the numbers, and if not, leaves the later rows empty. From format 10 on, the row with the counters has a checksum of the backlogs' ends.
  So nothing is dropped if the unreadable range held no backlog's end, and rows that an unverified copy lacks are noticed too. In the older formats, any unreadable part of the outbox counts, and an unverified copy can still repeat a row.
  The numbers are also unknown after a delivery that may make rows, if its cursor is unreadable.
- **Tests.** `no_row_that_follows_a_lost_backlog_is_applied_twice` and `no_row_that_follows_a_delivery_to_a_lost_cursor_is_applied_twice` failed without the fix. `the_rows_of_a_logs_end_are_delivered_if_no_backlog_has_lost_its_end` guards against dropping too much.
- **Cost.** Up to eleven bytes in each entry's row of counters, and two hashes for each row. An emptied row that had not arrived is lost, even if its wrong number would have done no harm. Its write was not acknowledged, unless it is a purge.
  The report lists such writes, or says that the copy is unverified, and `liana check --repair` mends the links.
- **What is left.** The checksum cannot give the numbers back. That needs every backlog's end in each entry's batch, which is up to thousands of numbers, and it would not help after a lost cursor. It was not built.
  Without its cursor, a shard cannot tell a duplicate from a new row: the source sends the same delivery whether its first one was lost, or only the answer to it. The part is then made again, which the report now says. An unverified copy may have a stale cursor, which [is not noticed](stale-cursor-in-unverified-copy.md).
- **Failed attempt for lost rows.** We kept the links and the purges' deletes among the rows whose numbers are unknown, and had the new history deliver them as new. The script's link then had both sides.
  But a link that had been deleted after the copy's log ended came back on the healthy shard, and `no_row_that_follows_a_delivery_to_a_lost_cursor_is_applied_twice` failed. It was not kept.
- **Failed attempt for lost cursors.** We left out the parts of blocks in the first delivery to a lost cursor. The script's part was then made once. But a part that had arrived for the first time was lost, although its block could have been acknowledged.
  New parts are far more common than repeated ones, so it was not kept. The attempt showed that [a lost cursor can already drop a part](lost-cursor-drops-next-delivery.md).

**Review.** 20,000 random steps of links, trims, upgrades and recoveries raised no false alarm, and a replica that restarted after each had the same counters as one that never did (`an_intact_copy_knows_its_numbers_and_has_the_same_counters_as_any_other`).
A snapshot copies the same rows that a restart reads, and was not staged. [The checksum's cost grew with the number of shards](backlog-checksum-grows-with-shards.md), which is fixed.
In the older formats, an unreadable range that held no row of the outbox still empties the later rows. Nothing in such a copy says what the range held, and the report lists it.
[A real recovery saw neither such a range nor a lost cursor](recovery-forgets-lost-ranges.md), which is fixed.
