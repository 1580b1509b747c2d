# A recovery from a damaged copy restarted the shard's age

**How it showed.** At 7997ad80, damage seed 500000413 ended with an object that had not expired.

**Cause.** The shard's age was in one row. If that was lost the age began again at 0, and if it was stale the age went back. Every deadline was then late by the difference, which can be the shard's whole life.

We read all else that goes by the age, and found a worse effect. The `ONCE` keys are filed by its periods, and only an unverified copy raised its age to them. A verified copy that had lost just that row kept its keys
but could not find them, and was not kept stopped until they had run out. So **a retry was made a second time**, also in format 10.

| What else goes by the age | After a recovery |
|---|---|
| The retention of the feed and of the log | Both begin afresh. |
| A pause | It is in the same row, and is lost with it. |
| A backup's cut | It names its history, and is void in the next. |
| A watch on a link | It lasts longer by as much as the age has gone back. |
| Purges | They go by versions, and have no deadline. |

**Fix.** A recovered shard continues from the age in its newest surviving row. From format 11 on, the second copy of the position has the age, and so has each object that expires. A `ONCE` key gives the start of its period.

| Other ways | Why not |
|---|---|
| The order carries the highest age of any copy. | A single server has no other copy. And a copy of another history may be older, which would expire objects early. |
| Only the objects carry the age. | On a quiet shard, one flipped bit would give an object its whole `TTL` again. |
| Only the second position carries it. | A salvage can leave both rows stale beside newer objects. |
| Take the highest age in any row. | An earlier recovery may have restarted the age, and left keys of far later periods. Every object would expire at once. |
| Estimate it from the versions. | They follow a wall clock, which must not delete data. |

**Tests.** The three stories of `lost_age`, each of which fails with the planted defect `recovery-restarts-age`. The seed passes.

**Cost.** Eight bytes for each object that expires, and up to six in a row that is rewritten at each flush. If both records of the age are lost, an object can get back the time since the last write of any
expiring object or key, so at most its `TTL`. No clock that survives could tell more.
