# An undo gave a new object the links of an expired one

**It is fixed.**

**Found by** an independent test of the operator's tools.

**How it showed.** An object expired in the window by a TTL from before it, and its id was put again. The undo brought its links back.

**Cause.** An id counted as erased only while it had no object.

**Fix.** It also counts so if it got a new object after it had been gone past the earlier deadline.

**Test.** `a_new_object_does_not_get_the_links_of_an_expired_one_with_its_id`.

**Cost.** None.
