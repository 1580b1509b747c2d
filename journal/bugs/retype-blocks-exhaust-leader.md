# Four blocks of retypes took a leader to 1.5 GiB, and again at each start

- **Symptom.** Each of four workers got a block that retypes 1,000 links of 64 KiB. A leader with `--memory 384MiB` went from 77 MiB to 1,547 MiB, and a memory limit killed it at every start.
- **Cause.** Such a block took seven times the data that it moves, or thirteen times with inverses on its own shard. Every worker could apply one at once, and RocksDB kept up to three memtables of that size for the graph and three for the feed.
- **Fix.** No outcome changes, in any format, and nothing is refused.
  - The workers take turns, in the order of arrival, at entries that may write over 2 MiB. A turn lasts until RocksDB has the batch.
  - RocksDB flushes a batch of over 32 MiB before its write returns.
  - A link's row shares its data with the change, and is no longer a copy.
  - Such an entry's feed goes to the engine ahead of its other rows, in pieces of 2 MiB. No reader looks past the feed's recorded end, and after a crash the entry writes the same rows again.
- **Tests.** `the_workers_take_turns_at_blocks_that_retype_many_large_links`, `a_worker_that_has_had_its_turn_goes_behind_those_that_wait` and `a_crash_after_the_feed_has_gone_ahead_leaves_the_same_rows_in_the_end`.
- **Runs.** The same four blocks now peak at 470 MiB. With inverses they peaked at 588 MiB if those were on the same shard and at 627 MiB otherwise, and a second round took that to 647 and 669 MiB.
  Each is one run on four cores of a busy machine. The four blocks took 1.9 to 4.3 s in all, and in the slowest round two of them ended in `UNKNOWN`.
- **Cost.** Entries with over 32 retypes, or with two merges in blocks, are applied by one worker at a time, even if their data is small. A worker appends and applies nothing during the flush of a large batch.

**Review.** In a cluster of three regions, a leader was killed six times after 4 to 6 MiB of a block's feed had reached its log, and was started again as this release or the last. One replica was also rebuilt from a snapshot.
Each time, the three regions served the same feed, with no entry missing or repeated, and `liana check` passed. The block's changes were still [copied for each follower](large-update-for-each-follower.md), which is now fixed.

**Found later.**

- [A block of retypes took a leader past its margin of memory](retype-blocks-exceed-margin.md)
