# A fault can delay an expiry

**Status: no promise is broken.** A review of the documents listed two cases that only prose admitted. The contract says that no clock makes an object expire early, that it is at most 5 seconds late with no fault, and that a fault may delay it. Both cases need a fault, and both only delay.

**The only copy has lost both records of its age.** The shard [continues from its newest surviving row](recovery-restarts-age.md), so an object lives at most its `TTL` again. No rule can do better. Take two runs in which an object is put with a `TTL` of an hour, and nothing else is written. In one the damage comes after a second, and in the other after 59 minutes.
The surviving rows are the same, and a wall clock may be wrong in either. To be on time in the second run would be early in the first.

**A lock's decider is away.** The shard's age [stops just short](../isolated-blocks.md#expiry) of making the locked object overdue, which delays its other expiries until the decider is back. The block may be committed and may have cancelled that object's expiry, so it must not be hidden.
To let the others go on, followers would need to know which objects are locked, and that file says why they are not told. It is a cost of the design, and not a proof.

**Tests.** The stories of `lost_age` check that nothing expires early, and that an object is late by at most its `TTL`.
