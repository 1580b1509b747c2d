# After a recovery, `LIMIT` admitted links that the repair then took past the limit

**Status: fixed,** in every format.

**Who found it.** An independent test of where mechanisms cross.

**How it showed.** In [the reproduction](../../testing/defects/blocks/limit_is_exceeded_after_recovery.py), ten users take ten seats, and the event's shard goes back to an older disk. Ten more join. `liana check --repair` restores the first ten, which makes 20.

**Cause.** Until the repair, followers refused only the writes that go by one side of their own link. A limit goes by the length of a list, which the repair may yet change.

**Fix.** They also refuse a limit on a list with an inverse, if that list's shard awaits the repair. The list could also have grown by a delete that the *other* shard had lost, which the repair [no longer takes back](repair-revives-link-whose-delete-survives.md).

**Test.** `a_limit_admits_no_link_to_a_list_that_the_repair_will_fill`. It fails with the program of 1d5d46e6.

**Cost.** Those adds get `UNAVAILABLE` from the recovery to the end of the repair.
