# `liana follow` took Liana back with a restored PostgreSQL

**It is fixed.**

**Found by** an independent test of the connectors.

**How it showed.** During a new copy that the command had begun by itself, an older PostgreSQL took the address. A row went back to its older value, and a newer one was deleted.

**Cause.** A copy gives up the slot, by which a stream notices that, and its checkpoint recorded nothing in its place.

**Fix.** The checkpoint of such a copy has PostgreSQL's start time, and the command stops if that changes. A position in the log would not do, since the restored server soon passes it.

**Test.** `a_copy_that_nobody_has_asked_for_does_not_go_on_from_a_restored_postgresql`.

**Cost.** A plain restart of PostgreSQL during such a copy needs `--copy-again` too.
