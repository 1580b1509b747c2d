# `liana follow` stripped a publication's row filter and column list

**Found by** an independent test on real processes.

**How it showed.** A publication named `liana` had `users (id, name) WHERE (id < 100)`. A first `liana follow` made it every row and column. Liana and a second subscriber then got `password_hash`, with no warning.

**Cause.** The command guessed from a publication's tables whether it was its own. [Two](follow-recreates-shared-publication.md) [fixes](finish-drops-shared-publication.md) had each added a case to that guess.

**Fix.** It no longer guesses. It comments the publication in the transaction that creates it, and changes only one that has this comment and has not been narrowed since. Any other must fit as it is, or nothing is copied.

| Also considered | Why not |
|---|---|
| Never drop one, but add missing tables | A new table widens the publication for its other subscribers too. |
| Record the publication's oid in the checkpoint | A kill between the two steps, or a restore of Liana, loses the record. An administrator could not hand a publication over. |
| Follow through a row filter, and copy with it | A copy would have to evaluate the filter, and `--compare` too. A refusal loses nothing. |
| Still take a table that refuses updates out of another's publication | Its other subscribers would then miss that table's changes unnoticed. The guard even took out unmapped tables of a publication of inserts, which refuse nothing. |

**Tests.** [publications.rs](../../cli/tests/processes/follow/publications.rs).

**Cost.** A publication from before this fix has no comment, so it counts as another's until it is given one. With another's publication, the command only prints the statement that ends [refused updates](follow-column-list-leaves-updates-refused.md).
`--compare` reads the tables with its user's own rights, whatever is published.
