# `liana follow --finish` dropped a publication for all tables

**Who found it.** An independent test of the tools.

**How it showed.** An administrator's publication `FOR ALL TABLES` served the migration and another subscriber. `--finish` dropped it, so that subscriber could get no more rows.

**The cause.** The command looked for other tables among the publication's members, and such a publication has none.

**The fix.** It stays, since the command never makes one of that kind. The command prints the statement that drops it.

**The test.** `finishing_leaves_a_publication_for_all_tables`, in [refusals.rs](../../cli/tests/processes/follow/refusals.rs), and the finder's `tools/finish_drops_shared_publication.py`.

**The cost.** If you made it only for the migration, you drop it yourself.
