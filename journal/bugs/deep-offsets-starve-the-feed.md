# Reads at deep offsets delayed the change feed by over ten seconds

- **Symptom.** Sixteen connections read near the ends of four lists of a million links. A consumer that had caught up then waited up to 13.9 s for a change.
- **Cause.** One thread ran all long reads in order: those walks, of which each worker may queue four, and every page of the feed, of a purge and of a backup.
- **Fix.** The pages, whose work is bounded, have a thread of their own.
- **Test.** `a_page_of_the_feed_does_not_queue_behind_a_read_at_a_deep_offset`, which checks that the two go to different lanes.
- **Cost.** One more thread on each leader.

**Review.** A reviewer ran a backup and a purge of 60,000 links, which share the feed's thread, beside 16 readers at deep offsets of 400,000 links. The slowest of 20 changes took 0.03 s.
