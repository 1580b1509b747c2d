# A burst on a slow disk expired late

**It is fixed.**

**Found by** the simulator, during [an earlier fix](burst-on-many-shards-expires-late.md).

**How it showed.** With 2,100 objects due on each of 24 shards, and reads of 12 to 50 ms, samples were read 13 s late.

**Cause.** Followers hide an object by its shard's age. The entry that raises that waited behind the reads of up to 16 commands of 2,048 expiries.

**Fix.** A worker has only as many expiries on their way as it has applied in the last 500 ms, plus 256. In a burst it also logs each shard's age every 500 ms.
A first attempt timed one command, and doubled or quartered their size. It failed, since the size reached 1,024 before any queue had formed.

**Test.** The story `a_burst_of_objects_that_slow_disks_must_read_is_hidden_in_time`.
`burst_on_a_slow_disk_expires_late.py` stages it on real processes, with 50,000 objects of 1 kB, leaders of 1 MiB, and cached and uncached samples. With reads of 50 ms, the last sample was read 3.6 s after its TTL on 24 shards, and 3.1 s on three.
With 20 ms it was 3.1 s. Each is one run, and no read was refused.

**Cost.** The deletes of a burst take several round trips to reach their full rate.
