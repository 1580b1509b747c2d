# A backup with 10,000 link types could not be restored

**How it showed.** With long names, `liana restore` stopped again and again with "more writes than it can take".

**Cause.** It sent every definition at once, in both directions, and again on each run. Each one rewrites the whole catalog, so they were shed.

**Fix.** It sends only the missing definitions, one for each pair, sixteen at a time.

**Test.** `a_pair_of_types_is_defined_once_and_not_again_by_a_second_run`. The whole case is too slow for every run, and is in `testing/defects/connections/restore_fails_with_many_link_types.py`.

**Cost.** One commit for each sixteen definitions.

**Review.** A reviewer restored 1,500 definitions three times, a third of them their own inverses, and killed the command and the server nine times on the way. Every type and link came back.
