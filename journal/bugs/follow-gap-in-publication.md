# `liana follow` lost the changes that were made while a table was out of the publication

**How it showed.** In `follow_misses_gap_in_publication.py`, 100 rows that were inserted between `DROP TABLE` and `ADD TABLE` never arrived.

**The cause.** The command looked only at the publication's present state, every five seconds.

**The fix.** The checkpoint records which catalog rows publish each table, and the version of the publication's own row. A gap replaces one of them, even if it has closed again. A table that is published only through its schema leaves no such trace, so that no longer counts as published.

**The test.** `a_gap_in_the_publication_stops_it_although_the_gap_has_closed`, in [silent_changes.rs](../../cli/tests/processes/follow/silent_changes.rs).

**The cost.** A harmless change to the publication itself, such as a new owner, also stops the command.

**Review.** An independent reviewer renamed a table and back, replaced it by another, and ran `VACUUM FULL` and `VACUUM FREEZE` on the catalog. Those were handled rightly. [Two other gaps](follow-table-leaves-without-trace.md) were not.
