# Reads of a list that was being cleared stopped all of a leader's shards

**Found by** an independent test of floods and large lists.

**How it showed.** A list of a million links was being cleared, and its oldest ten were read 1,000 times within a second. Misses on other shards failed for 23 to 29 s, and their writes got `UNKNOWN`.

**Cause.** A purge leaves one long run of tombstones, which each such read walked. A job's lane went by the links that it asked for, so these counted as quick: they had no limit of four, did not expire, and took the threads of every miss and prefetch.

**Fix.** A quick job [scans briefly](../../core/engine/src/traits.rs), and gives up at a run of 1,024 deleted rows. [It is then queued again](../../core/leader/src/reads/queue.rs) as a slow job, of which few run at once, on a thread of their own, and which expire. What it had read is discarded.
A follower repeats a shed query on each tick, so for a second the list's other walks go straight to the slow lane. Lookups by id and first pages stay quick.

To treat every list that is being purged as slow would have missed the lists that `KEEP` or single deletes have worn, and the time between a purge's end and the compaction.

**Test.** `a_short_walk_that_meets_many_deleted_links_is_repeated_in_the_slow_lane`, `a_brief_scan_gives_up_at_a_long_run_of_deleted_rows_and_only_there`, and `reads/reads_of_a_list_being_cleared_stop_the_leader.py`.

**Cost.** Walks of such lists share one thread, so a flood of them is shed. The limit is on each run, so a read of 2,000 links, each behind 1,000 tombstones, still counts as quick until the compaction that it sets off.
A lone read across 1,100 deleted links also waited behind deep offsets, until such reads got [a thread of their own](short-read-behind-deep-reads.md).

## The follower then shed other commands

For the last two seconds of the flood, the follower still refused other clients' commands: 47 of 302 in one run. The slow lane's late answers raised the mean wait of misses, by which it shed everyone.
Now [only fills count](../../core/follower/src/overload/miss_wait.rs) towards a leader's wait, and the script holds. Queries that bypass the cache are charged only to the connections that queue them.

**Test.** `a_leaders_wait_is_that_of_its_fills`.

**Cost.** A flood that has only such queries is not shed until it fills the leader's admission window, or a connection's share of it. A flood that delays the fills is shed as before.
