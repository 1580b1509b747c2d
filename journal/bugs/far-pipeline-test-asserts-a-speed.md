# The test of a pipeline to a far shard asserted a speed

**The test was wrong, and has been replaced.** The server is unchanged.

**Found by** CI, where `a_pipeline_of_large_writes_to_a_far_shard_is_slowed_down_and_not_refused` once saved 47 of 48 writes on busy cores. Its error was not kept. Beside 24 busy loops on two cores of a shared machine, it failed in each of four runs. The refusals that we kept were all `OVERLOADED`, from the shard's queue and from the socket's backlog.

**Cause.** A session holds 8 MiB of writes, and its socket up to 5 more. A shard is sent 2 MiB for each round trip, so an idle machine makes about eight of these writes a second. Every command must be answered within 5 s of its sending.
So once the shard makes under about four a second, or stalls for 2.5 s, the follower must shed some. In the failed runs a round took from 0.3 to 1.2 s.

**Not chosen.** A window that grows with the round trip would widen the margin, but no window outlasts a stall or starved cores. It was not built.

**The new test** sends the same pipeline, and notes when each reply comes. It fails for any refusal, unless the shard had made fewer than 14 writes in some 2.5 s before it. A session that held no client back would be refused while the shard keeps its pace, and so fails it: it did with that limit at 800 MiB.
It no longer fails if the shard is merely slow, and passed four runs of four under that load.
