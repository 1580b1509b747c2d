# One broken listing of a bucket failed a restore

**It is fixed.**

**Found by** an independent test of backups.

**How it showed.** The body of one S3 listing was cut short. That failed a restore or an undo, or ended a continuous backup that was starting.

**Cause.** The library retries a request only until its response begins.

**Fix.** A listing that fails is made once more.

**Test.** `a_listing_that_breaks_off_is_repeated`.

**Cost.** During an outage of the store, a listing takes twice as long to fail.
