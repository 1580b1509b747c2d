# A restore panics with a large `--sort-memory`

**It is fixed.**

**Found by** an independent test of backups.

**How it showed.** On one core, with `--sort-memory 8192` and over 4 GiB of data, a restore panicked before it wrote anything.

**Cause.** Its one buffer got all of the memory, and has offsets of 32 bits.

**Fix.** No buffer gets over 2 GiB.

**Tests.** `no_lane_gets_more_memory_than_its_offsets_reach`, and `restore_panics_with_large_sort_memory.py`.

**Cost.** With under four cores, some of a very large `--sort-memory` stays unused.
