# A backup dropped one-sided links that no recovery had caused

It was found after [an earlier fix](backup-drops-one-sided-links.md).

**How it showed.** With a link's ordering side missing, as a wrong `--trust-disk` can leave it, no shard counted as recovered, and the backup exited with 0. A second recovery during a
backup would have passed too.

**Fix.** The copy now looks at the links themselves. It adds each saved side to an invertible Bloom lookup table and subtracts each other side, so that only the one-sided links remain
and can be listed. Those that lack the saved side are read again, as `liana check` reads its suspects. If there are over about 300,000, it runs the whole check.

**Tests.** `a_backup_fails_while_a_link_lacks_the_side_that_would_be_saved` and `exactly_the_links_that_lack_their_saved_side_are_listed_unless_they_are_too_many`.

**Cost.** 12 MiB, one hash for each side of a link, and one `FRESH` read for each link that was being written while the views opened.
