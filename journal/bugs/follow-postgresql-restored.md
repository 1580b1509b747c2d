# `liana follow` skipped new transactions after PostgreSQL went back to a snapshot

**How it showed.** In `follow_skips_changes_after_postgres_restore.py`, the 100 rows that were committed after the restore never arrived, and `--wait` succeeded throughout.

**The cause.** The stream started at the checkpoint's position, and nothing showed that PostgreSQL's log was still the one that the position came from. `--wait` compared the same positions.

**The fix.** The checkpoint names the last transaction that changed a mapped table, by its position, id and time. Each stream starts at the slot's own position, and must show that transaction last on its way to the checkpoint ([continuity.rs](../../tools/postgres/src/continuity.rs)). A checkpoint beyond the end of the log stops the command at once. `--wait` goes by the slot, which moves only after that check.

We considered saving the timeline and the system identifier. A restored volume keeps both, and a failover that loses nothing changes the timeline, so they would be wrong in both directions.

**The test.** `a_postgresql_that_goes_back_to_a_snapshot_stops_it_even_once_its_log_has_grown`, in [silent_changes.rs](../../cli/tests/processes/follow/silent_changes.rs), and the unit tests of `continuity.rs`.

**The cost.** After a crash of PostgreSQL, the stream repeats what the slot had not yet saved. `--wait` takes up to 250 ms longer.

**Review.** An independent reviewer made 50 faults under load: kills of the command and of Liana, and crashes, restarts and ended connections of PostgreSQL. It never stopped, and nothing differed. 

**Found later.**

- [`liana follow` missed that PostgreSQL had gone back to before its last copy](follow-misses-restore-before-copy.md)
