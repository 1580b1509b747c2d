# A deep pipeline of `FRESH` reads in a cut-off region was answered after more than 5 s

**How it showed.** `deep_pipeline_waits_in_rounds.py` and `deep_pipeline_is_answered_late.py` in `testing/defects`. Both allowed 6 s, and now allow the contract's 5.

**Cause.** A session takes only so many commands at once, and each such window waited its full 4.6 s to fail, so the last answer came after 9 s or more.

**The first fix** let only the first window wait. That left 0.4 s for all the others, so 120,000 reads took 5.4 s. And the second window still waited if the partition was under 5.5 s old.

**Fix.** A shard is *stuck* once it has no route, and its stream has not been current for 3.5 s. If a connection has 32 reads that wait for stuck shards, [they fail at once](../../core/follower/src/reads/deep_pipelines.rs), and so do its further ones.
To refuse every such read would be simpler, but a single read that is sent just before a partition heals can still succeed by waiting. The 120,000 reads now take 0.6 s.

**Tests.** The stories `the_rest_of_a_deep_pipeline_fails_at_once_when_its_first_reads_have_waited_in_vain` and `a_deep_pipeline_fails_with_time_to_spare_however_long_ago_its_region_was_cut_off`. The second failed without the fix.

**Cost.** Such a connection's reads with options are refused in the last seconds of an outage, and do not wait for its end. Other connections are no longer affected.

**Review.** Reads without options were not covered.

**Found later.**

- [A deep pipeline of plain reads failed in rounds if no replica could answer](deep-pipeline-without-a-stream.md)
