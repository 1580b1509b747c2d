# Writes that waited behind a block were not counted, and took a follower to gigabytes

**How it showed.** 400 connections each sent a few small writes and a block of 4 MB, and a follower with `--memory 32MiB` reached over 1,100 MiB (`testing/defects/connections/held_writes_exhaust_follower_memory.py`).

**Cause.** Only the partitions counted writes, and a held write is still in its session.

**Fix.** A held write is charged to the node's limit on unanswered writes, until it is released or its connection closes. A session sheds a write that might be held when that limit is reached. The queues that keep the order count towards `--client-memory`.

**Test.** `writes_that_are_held_behind_their_connections_earlier_ones_count_against_the_nodes_limit`.

**Cost.** Such writes get `OVERLOADED` at the documented limit.

**Review.** An independent reviewer read the change and reran its reproduction, which held. Nothing new was tried.

**Further review.** With the leader paused, 400 connections at a time queued blocks of 1,000 links, merges of 1 MB or 20,000 purges behind blocks. A follower with `--memory 256MiB` peaked at 351 MiB.
