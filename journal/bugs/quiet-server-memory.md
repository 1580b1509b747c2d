# A quiet server needed two more gigabytes after a week

- **How it showed.** With 999 tiny objects, a server took 1,976 MiB at its first weekly compaction, and as much at each start (`quiet_server_exhausts_memory_after_a_week.py`).
- **Cause.** Every seven minutes each shard deleted all periods of `ONCE` keys before the present ones. Each of those ranges contained the earlier ones, and RocksDB splits *k* nested ranges into *k*²/2 pieces.
- **Fix.** A shard deletes only the periods that have just expired. The ranges of the Raft logs and the feeds were already disjoint. Even disjoint ones collected for as long as a memtable did not fill,
  so a memtable is now flushed when it has 10,000.
- **Tests.** `the_ranges_that_expire_once_keys_leave_no_gap_and_do_not_overlap`, `range_deletions_do_not_collect_in_a_memtable_that_never_fills`.
- **Cost.** None. The same rows remain, so there is no new format.

**Review.** A reviewer let 15 days pass, with the default compactions and a keyed write about every 25 minutes. The server peaked at 95 MiB, and took 62 MiB to start after a crash.
