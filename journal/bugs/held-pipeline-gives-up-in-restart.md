# A deep pipeline that has been held gives up while its region's leader restarts

**Found by** the simulator. The test, which was an expected failure, is `stale_followers::a_deep_pipeline_that_has_been_held_waits_for_a_leader_that_restarts_at_once`.

**How it shows.** In seed 460001663, at 98715fb3, a follower heard of a newer remote replica just before its region was cut off, and so held its reads. A `READ` of 60 objects arrived with the cut.
The region's leader lost power 1.8 s later, and restarted at once. After another 0.1 s the read got `UNAVAILABLE`, with 2.7 s left until its deadline. That breaks promise 7.

**Cause.** A connection's 32 or more misses [give up](../../core/follower/src/reads/deep_pipelines.rs) if their shard is stuck and no replica may answer. A restarted replica may not answer until its follower has reminded it.
[An earlier fix](large-read-gives-up-at-once.md) lets the misses wait 1.5 s for that, but counts from their arrival. These had spent that time in the hold, so they failed as soon as the leader restarted.
The rule is the same in d155d02d. In the story, a single read on another connection is answered.

**Attempts.** With a wait of 3 s, the story passes. The seed's run is the same up to the refusal, and the read is answered 0.3 s later. That was only a test of the cause, since it delays every deep pipeline that must fail.

**Fix.** The misses give up only once [no replica has been allowed to answer](../../core/source/src/route.rs) for 1.5 s.

**Cost.** If the leader does not return, such a pipeline fails up to 1.5 s later.
