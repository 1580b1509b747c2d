# A connection was refused a list that it had never been shown

**How it showed.** A new connection's first `READ` asked for a cached count and an uncached link of one list, just as the region was cut off. After the fallback it got `UNAVAILABLE`.

**The cause.** The session recorded the count's version as seen, and then took that reply back, because both queries must be answered from one version.

**The fix.** [A command's hits](../../core/follower/src/session/reads.rs) are recorded only once its reply stands. That also covers a command that is shed after some hits.

**The tests.** The story `a_hit_that_is_taken_back_does_not_count_as_seen`, and `cut_region_refuses_list_never_shown.py`.

**The cost.** One allocation for each batch of reads that shows a version which a local replica lacks.

**Review.** A reviewer sent other mixes of hits and misses as the region was cut off: the miss first, a deep range, a time range and an object. Each new connection was answered from one version, and one that had been shown the newer version did not go back.
