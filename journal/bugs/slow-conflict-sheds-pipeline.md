# One slow `CONFLICT` shed the rest of a deep pipeline

**It is fixed.**

- **How it showed.** By reading, and then in the test below. In a bulk load with `IFVERSION` whose writes took 2.8 s, one `CONFLICT` or `ERR` made the connection's writes get `OVERLOADED` for 0.8 s.
- **Cause.** [The rule for deep pipelines](deep-pipeline-of-writes-answered-late.md) took any late error for a write that had run out of time.
- **Fix.** Only `UNKNOWN`, `UNAVAILABLE` and `OVERLOADED` count.
- **Test.** `a_deep_pipeline_is_shed_for_a_write_that_ran_out_of_time_and_not_for_a_slow_verdict`, which failed without the fix.
- **Cost.** None.

**Review.** Pipelines of 40 MB whose writes conflict were sent to a healthy cluster, to a region that was cut off, and with syncs of 1.5 s and 2.8 s. Every command was answered within 5 s. The test failed without the fix.
A pipeline of slow verdicts is now treated as one of slow successes is, so it too can [wait in its socket](bulk-load-waits-in-socket.md).
