# An undo takes a list beyond its `LIMIT`, and does not say so

**The list is now named.** It can still exceed its limit.

**Found by** a reading of the manual, and shown on real processes by an independent test.

**How it showed.** A mistake deleted the three members of a full group, and three others joined. The undo left six, and its report did not name the list.

**Cause.** A limit is an argument of each add, and is stored nowhere, so the undo cannot judge it.

**Fix.** The report names each list that gets a link back, and also has had one that it lacked at the window's start, on both sides of a type with an inverse. Any other list ends with a subset of its earlier links, or with no link from the undo. A dry run and a second run name the same lists.
Links are now deleted before any is added, so a list that is not named is within its limit in between too.

**Not chosen.** To leave out the links of such a list. Most lists have no limit, and a purged celebrity's would all stay empty once a single fan had come. For the same reason, most of the named lists need no care.

**Tests.** `each_list_that_may_end_longer_than_it_ever_was_is_named`, which fails with the old program, and `undo_exceeds_limit.py`. `undo_takes_list_beyond_its_limit.py` is an expected failure for what is left.

**Cost.** The plan holds one entry for each list of a link that it may bring back.
