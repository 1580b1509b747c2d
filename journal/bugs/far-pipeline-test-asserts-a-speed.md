# The test of a pipeline to a far shard asserted a speed

**The test needs cores, and now runs after the other Rust tests.** Its assertion and the server are unchanged.

**Found by** CI, where `a_pipeline_of_large_writes_to_a_far_shard_is_slowed_down_and_not_refused` once saved 47 of 48 writes on busy cores. Its error was not kept. Beside 24 busy loops on two cores of a shared machine, it failed in each of four runs. The refusals that we kept were all `OVERLOADED`, from the shard's queue and from the socket's backlog.

**Cause.** A session holds 8 MiB of writes, and its socket up to 5 more. A shard is sent 2 MiB for each round trip, so an idle machine makes about eight of these writes a second. Every command must be answered within 5 s of its sending.
So once the shard makes under about four a second, or stalls for 2.5 s, the follower must shed some. In the failed runs a round took from 0.3 to 1.2 s.

**Not chosen.** A window that grows with the round trip would widen the margin, but no window outlasts a stall or starved cores. It was not built.

**A test that excused refusals on a slow shard** (607f91a4) lost. An independent reading showed that it measured the slowness on the server itself, so that one which made no write at all would have passed.
