# The test of a miss on a slow disk sometimes read from a cache

**It is fixed.** The fault was the test's.

- **How it showed.** `a_miss_that_waits_for_a_slow_disk_holds_up_no_other_miss` said that its post had not come from the slow disk. Its staging did so in 6 runs of 38.
- **Cause.** The post was a few bytes, so it shared a block of its table with the rows that a start reads. One get in sixteen puts its block into the block cache. A start could also apply the post again from the log, since it was the last write before the kill.
  We did not count how often each of the two happened.
- **Fix.** The post has 8 KiB, and lies between two others on its shard, so it fills a block alone and is not the last write. The assertions and their limits are unchanged. The new staging read from the disk in 60 runs of 60.

**Review.** The test is as strict as before. Only its staging changed, and it still fails if the post does not come from the slow disk. It passed 6 runs of 6 on two cores.
