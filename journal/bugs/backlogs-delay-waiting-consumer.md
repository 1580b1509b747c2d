# Backlogs of the feed delayed a consumer that had caught up

**It is fixed.**

**How it showed.** Beside 64 consumers of a backlog, ten of ten changes took over a second to reach a consumer that had caught up (`backlogs_delay_a_waiting_consumer.py`).

**Cause.** A leader's worker had one queue for the pages of the feed, and read it at a limited rate.

**Fix.** A request whose position the feed had not passed two seconds ago joins a second queue, with a rate of its own, so neither kind can starve the other. The age is that of the oldest change that the consumer lacks, and not
of its position, which is old whenever the shard has been idle. In three runs of the script, the slowest change then took under 0.1 s.

**Test.** `a_consumer_that_has_caught_up_does_not_wait_behind_backlogs`, which fails with one queue.

**Cost.** A worker can send 40 MiB of feed a second, and run four batches at once, which is twice as much as before.

**Review.** A reviewer read the backlog with 48 loops of `XRANGE`, and with 32 of `XINFO` and pages of 1,000 small changes. The slowest of 20 changes reached the consumer after 0.02 s and 0.23 s.
