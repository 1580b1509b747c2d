# A replica that was damaged before its first entry obeyed a second request to bootstrap

**How it showed.** In [the model check](../model-checking.md), where term 1 could be won twice.

**Cause.** Such a replica forgets its vote, but leaves no quarantined copy, so its store still looked new.

**Fix.** A store in which a replica with a history has been damaged declines to bootstrap until it is opened again, which also ends every request that is on its way. That is what the model assumes.

**Test.** `a_replica_that_was_damaged_before_its_first_entry_obeys_no_second_request_to_bootstrap`.

**Cost.** None.

**Review.** A reviewer damaged a bootstrapped store's graph, its feed, and several spaces in turn, and it declined a second request each time. On real processes, a leader was killed during the bootstrap and its log damaged, five times. Each second `liana bootstrap` failed, and no write was lost.
