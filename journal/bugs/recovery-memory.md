# A recovery of a salvaged copy needed twenty times the shard's size in memory

- **How it showed.** A store of 41 MiB took the leader to 787 MiB, and its recovery had not ended after 82 seconds (`recover_of_salvaged_copy_exhausts_memory.py`).
- **Cause.** Every long list was written again, all in one batch. Each list added range deletions, which every later step of that batch had to search.
- **Fix.** Two scans show whether a list's rows agree, and such a list is left alone. Any other is mended in place, a page at a time, before the promotion (`list_repair.rs`). No step drops a surviving link,
  so a crash does no harm.
- **Tests.** `state/tests/list_repair.rs`.
- **Cost.** None.

The scans at first ran [while the leader's workers were paused](recovery-pauses-workers.md).

**Review.** A reviewer salvaged one list of 600,000 links with three bad blocks, and killed the leader a second into its recovery. The second recovery took 10 s and 81 MiB, and the list's count and pages agreed, as did 1,000 lookups.
