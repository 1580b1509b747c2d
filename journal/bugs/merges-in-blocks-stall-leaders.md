# Merges in blocks stalled every leader for up to half a minute

- **Symptom.** 1,000 pipelined blocks, each with one merge that failed, stopped other shards for 32 s. One block of 300 merges that shrank objects of 1 MiB stopped them for 9 s.
- **Cause.** A merge in a block counted only its output, and only if it succeeded, both towards its entry's cost and towards the block's limit of 16 MiB. The work is in parsing the input.
- **Fix.** From format 10 on, a merge counts as the larger of its input and its output, and its input is counted before it is parsed.
  The outcomes of formats 8 and 9 cannot change. There, the primary ends an entry after four such merges, and the input counts towards the end of the flush, so that other shards run in between.
- **Tests.** `the_limit_on_a_blocks_merges_counts_their_input_only_from_the_format_that_says_so`, `a_block_whose_merge_fails_still_costs_its_entry_what_it_has_parsed` and `an_entry_of_an_old_format_takes_only_a_few_blocks_with_merges`.
- **Cost.** A block that merges into over 16 MiB of objects gets `ERR` from format 10 on, even if it would shrink them.

**Review.** Replicas of this release and of the last applied the same blocks of merges and retypes while leaders were killed, wiped and rolled back, and `liana check` found no difference.

**Found later.**

- [Before format 10, one block of merges still stalled its worker](old-format-merges-stall-worker.md)

**Further review.** On three voters in formats 8 and 9, a reviewer sent blocks of 150 merges into objects of 1 MiB that failed at their last write, passed the limit early or late, conflicted, met another block's writes, or named each object twice, and 100 small blocks at once.
A write to another shard took at most 1.0 s, and the replicas agreed, also with one of the last release. After a kill of the primary it took 0.8 s, but 10 s in the cluster that had a voter of the last release. Such a block's own shard waits about 10 s on busy cores, so the block ends in `UNKNOWN`.
