# A late stream from the local leader makes a region that is cut off hold its reads

**Found by** the simulator. The test, which was an expected failure, is `stale_followers::a_region_that_is_cut_off_answers_a_wide_read_once_its_own_late_stream_has_arrived`.

**How it shows.** In seed 170004556, packet loss delayed a follower's connection from its own region's leader by 3 s, and the region was cut off meanwhile. A `READ` of 37 objects arrived with the cut.
The delayed messages came 2.4 s later, but the read still got `OVERLOADED this follower is catching up` for two items, after 4.6 s. That breaks promise 7.

**Cause.** A late message of the stream still says that the replica is current. The follower [takes that for a backlog](../../core/source/src/lib.rs), behind which newer writes may wait, and holds reads for 2.4 s from its arrival.
The heartbeats right behind it show that nothing is newer, but do not end the hold. Items that had been fetched are answered, and those that the read had yet to begin run out of time. Later reads are only delayed.

**Attempts.** Without that rule, the seed and the story pass. But the rule keeps a follower whose stream has a backlog from serving stale data, so it stays.

**Fix.** A prompt heartbeat from the stream's source, at a position that the follower has reached, ends that hold. It has come through the same queue, so no backlog is left. The fix costs nothing.
