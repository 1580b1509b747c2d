# A restart forgot how much feed an absent leader has room for

**It is fixed.** A review of the design found it by reading.

**Cause.** A feed keeps to the lowest allowance among its members, and one that is away keeps its last. But the others held that only in memory. After their restart, the feed could outgrow the absent leader's disk.

**Fix.** Each leader keeps the others' allowances in [the file `feed-allowances`](../../server/node/src/disk/allowance_file.rs). It is only a hint, which no replica's state depends on, and the previous release ignores it. So it needs no format.
To freeze a feed at its present size while a member is unknown would have needed no file, but would trim changes that every disk has room for.

**Test.** `the_feed_allowance_of_a_leader_that_is_away_outlasts_a_restart_of_the_others`, with the story `a_feed_grows_as_far_as_the_smallest_disk_allows_even_while_that_is_away`.

**Cost.** A small write whenever an allowance changes by an eighth.
