# A shard used its outbox numbers again, and links were acknowledged with one side missing

- **Symptom.** After all of a shard's voters went back to old disks, 55 of 100 new links had only one side. So had 45 of 100 after a second recovery that could not reach a cursor from a first one with a fast clock. `liana status` passed.
- **Cause.** A destination knew a delivery only by its numbers, and skipped those below its cursor as duplicates. The source then cut the impossible confirmation down to its own last number, and acknowledged the write.
- **Fix.** From format 10 on, a delivery carries its *lineage*: the source's position and its last four terms. The cursor keeps that position, and applies a delivery only if it follows from it.
  - A later history moves the cursor back if its numbers are lower.
  - Any other delivery is answered with the cursor's position. The source accepts that if its failover log has it, and otherwise treats it as any node's evidence of a loss.
  - A recovery with a corrected clock can have a lower history id than the one that it replaced. A current primary of a recovered history therefore accepts a history whose id is over ten seconds in the future.
  - In every format, a confirmation above the source's last number acknowledges nothing. If the primary then commits a further entry, no later primary can have used that number, and the shard is lost.
- **Tests.** The stories in `outbox_numbers.rs`, and the planted defect *delivery-ignores-lineage*. The simulator now counts a cursor as evidence once a fork has delivered to it, and checks that a link which a fork acknowledges has its other side.
- **Cost.** A new command, a new outcome and a longer cursor row, all in format 10. A delivery is about 40 to 100 bytes longer. After over four elections, the first delivery to a shard takes a tick and one more round trip.
  A former primary that lags the cursor can confirm nothing until it has caught up.
- **Not chosen.** A new primary could ask every shard for its cursor, and so find a loss before its first delivery. That is a message for each pair of shards at every cold start.
- **Left.** A cursor is consulted only by a delivery. In formats 8 and 9, a fork whose numbers have passed the cursor goes unnoticed.
  If the clock passes the replaced history's id before the first delivery to its cursor, the shard is reported as lost, and must be recovered once more.

**Review.** Links were added while leaders of two releases were killed and wiped, format 10 was finalised, all leaders were killed at once, and a region was drained. No shard was reported lost, and all 9,231 acknowledged links had both sides.
A cursor from a forgotten term [blocked its outbox](bug-forgotten-term-blocks-outbox.md), which is now fixed. The three cases under "Left" all show on real processes, in `testing/defects/known`:
`fork_serves_until_its_first_delivery.py`, `old_format_reuses_outbox_numbers.py` and `replaced_history_makes_recovered_shard_lost.py`.
