# A burst over many shards still expired late

**Status: fixed.**

**Found by** an independent test of [the hiding of overdue objects](burst-expires-late.md).

**How it showed.** With no fault, about 1.5 million objects on one worker's 1,024 shards were due together. Plain reads found all 500 samples over 5 s late, and the last 20.2 s late.

**Cause.** Followers hide an object by the age in its shard's log. An idle shard logged that only every 20 s, or after a read of its deadlines, and in a burst that read waited for the other shards' turns.

**Fix.** `ExpiryDriver::tick` proposes a barrier for each shard with deadlines whose age has not been logged for 1.5 s, whether or not a read has reached it.
In one run with 1.6 million objects on a busy machine, the last sample was then read 4.0 s late. With 1.8 million and the default number of shards, it was 4.1 s.

**Cost.** During a burst, each waiting shard logs a small entry every 1.5 s or sooner.

Slow disks needed [a further fix](burst-on-slow-disks-expires-late.md).

**Test.** The story `an_overdue_object_is_absent_while_its_shard_waits_for_a_read_of_its_deadlines`.
