# One `READ` of 30 KB made a leader build an answer of 240 MB

- **Symptom.** A `READ` with 999 ranges of one list broke the connection between leader and follower nine times, and other clients' writes ended in `UNKNOWN`. On a hot list, twelve such commands took the leader past 2 GiB.
- **Cause.** A list with a Bloom filter is answered from the leader's cache, and that path ignored the query's `max_bytes`. So did a hedge of any cached list. A throttled stream bounded its queued answers only by number.
  Reads of the store were bounded for each batch, but not across the batches whose results a busy worker had yet to take.
- **Fix.** Both paths through the cache share one function with a budget, at most 1 MiB, beyond which the store pages the answer or refuses the hedge. A throttled stream sends a follower's answers once they take 256 KiB.
  A worker's reads are shed while 16 MiB of their results wait for it.
- **Tests.** `an_answer_from_a_list_with_a_bloom_filter_is_paged_like_any_other`, `a_hedge_with_a_large_answer_is_refused_even_if_its_list_is_cached`, `a_throttled_stream_defers_a_small_answer_and_not_a_large_one` and
  `reads_are_shed_while_a_busy_worker_has_many_bytes_of_results_to_take`.
- **Cost.** A large answer about a cached list now reads the store. No format changes.

**Review.** Both scripts were run again, and held. Reading found no path that leaks the count of bytes. A stream's updates had [no budget](large-update-for-each-follower.md), and now have one.

**Further review.** 32 connections sent `READ`s that named 1,000 objects of 1 MiB, or 999 ranges or links of 60 KB, and `LINK.GET`s of 1,000 such links. A leader with `--memory 256MiB` peaked at 360 MiB.
