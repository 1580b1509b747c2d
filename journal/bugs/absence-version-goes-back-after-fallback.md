# After a fallback, an absent object's version went back

**Status: fixed.**

**Found by** an independent check of recorded histories.

**How it showed.** After `CLIENT ABSENCES`, a connection found an object absent while its follower was on a detour. The region was cut off, and the next read gave a version from before the object was created.

**Cause.** The gate let any absence follow another, which is right only for a reader that is told no version. And a hedge's absence was recorded as inexact, although for this reader the gate had demanded an exact one, so it could not be repeated.

**Fix.** [`date_absence`](../../core/follower/src/gate/mod.rs) alone chooses the version. It repeats the one that was shown, and what it chooses is what the connection records. If the connection's table has overflowed, and the object may have changed, the read is refused.
To refuse whenever the version is unknown would also have refused a connection that had only deleted an absent object, so the record says whether a version may have been told.

**Test.** `after_a_fallback_an_absent_object_keeps_the_version_that_it_was_given`, `an_absence_is_never_dated_below_a_version_that_its_reader_was_told`, and `promises/absence_version_goes_back_after_fallback.py`. The simulator took each absence for the earliest that fitted, and now checks their versions too. The planted defect is *absence-dated-back*.

**Cost.** One comparison for each absent object that is dated. The record has no more bytes.
