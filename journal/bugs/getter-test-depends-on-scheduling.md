# The getter's test failed on a busy disk

**Found by** a run of the unit tests on a loaded machine. It then failed in 2 of 95 runs.

**Cause.** The test was wrong, and no answer was. It demands that most lookups are decided, and counted those of a reader that runs freely. When the writer waited for the disk in a state that leaves many to RocksDB, that state outweighed all others.

**Fix.** Every lookup is still compared, but the reader's count once for each round of the writer. Those in old snapshots, about half of which are undecided by design, have a limit of their own. The ratio must still exceed 2, and was at least 8 in over 100 runs of a seed on a busy machine.

**Test.** `answers_match_rocksdbs_during_writes_flushes_compactions_and_ingestions`.
