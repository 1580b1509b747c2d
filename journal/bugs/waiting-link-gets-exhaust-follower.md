# A waiting `LINK.GET` was counted without its ids, and took a follower to gigabytes

**How it showed.** Connections that pipelined reads of 1,000 ids behind slow writes took a follower to 1,500 MiB (`testing/defects/connections/waiting_link_gets_exhaust_follower_memory.py`).

**Cause.** A waiting read counted as a few hundred bytes, but its ids take up to 8 KB.

**Fix.** The ids count towards the connection's memory, and towards its limit on pipelines, which slows it. They are also charged to the node for as long as their job exists, since a partition keeps the reads of a connection that has closed.

**Tests.** `the_ids_of_waiting_reads_slow_their_connection` and `the_ids_of_waiting_reads_are_bounded_even_if_their_connections_have_closed`.

**Cost.** Reads of over 16 ids that miss get `OVERLOADED` once such reads hold a quarter of `--client-memory`.

**Review.** An independent reviewer read the change and reran its reproduction, which held. Nothing new was tried.

**Further review.** With the leader paused, 400 connections at a time queued `READ`s of 1,000 ranges or links, or open blocks of `LINK.GET`s, behind writes. A follower with `--memory 256MiB` peaked at 353 MiB.
