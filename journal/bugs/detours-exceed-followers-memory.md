# A follower whose region's leader was down exceeded its memory

**Found by** an independent test of the limits on memory.

**How it showed.** With 255 shards and `--memory 64MiB`, a follower went from 107 to 206 MiB while other regions added links. Its margin allows 164.

**Cause.** Every shard was on [a detour](../../core/follower/src/fallback/detour.rs), and each kept 256 KiB of changes, which is 64 MiB in all. That count also left out the index, and each kept change pinned the buffer in which it had arrived.

**Fix.** A shard keeps at most an equal share of 24 MiB, counted with its index, and the changes are copied. The same run now peaks at 143 MiB, and one with 1,024 shards at 159.

**Test.** `the_detours_of_many_shards_keep_little_in_all_and_none_of_the_buffers_that_changes_came_in`, and `limits/follower_without_its_leader_exceeds_margin.py`.

**Cost.** With over 40 to 90 shards, by the size of the changes, a detour forgets its changes sooner, so more misses of recently written items wait for the remote source. After a fallback, more of those items depend on the 16 MiB of kept items. Each change on a detour is copied once.

**Not tried.** One pool for all shards would suit uneven traffic better. But it would have to forget megabytes in one iteration, and to choose whose.
