# A deep pipeline of `FRESH` reads in a cut-off region was answered after 9 s or more

**How it showed.** `deep_pipeline_waits_in_rounds.py` and `deep_pipeline_is_answered_late.py` in `testing/defects`.

**Cause.** A session takes only so many commands at once, and each such window waited its full 4.6 s to fail.

**Fix.** Once 32 reads of a shard without a route have timed out together, further reads that would wait for it fail at once, until it has a route or none has come for a second.
To refuse every such read during a long outage would be simpler, but a single read that is sent just after a partition heals can still succeed by waiting.

**Test.** The story `the_rest_of_a_deep_pipeline_fails_at_once_when_its_first_reads_have_waited_in_vain`.

**Cost.** Under such a load, reads that arrive in the last seconds of an outage are refused, and do not wait for its end.

**Review.** An independent reviewer read the change and reran both reproductions, which held. In one, the last answer came after 5.3 s by the client's clock, of the 6 that it allows. Nothing new was tried.
