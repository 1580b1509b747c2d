# A follower that woke from a freeze closed new connections that only read

**Found by** an independent check of the promises.

**How it showed.** After a pause of 35 s, 35 of the 100 connections that were opened in the next 2.5 s were closed with no answer.

**Cause.** A connection may have spent the freeze in a listener's backlog, with [a write that has outlived its key](frozen-follower-repeats-once-write.md). So the follower closed all that it accepted for a second.

**Fix.** It treats those like the connections that were open: it answers their reads, and closes them at their first write. And a connection to a client port is new as soon as the listeners have been found empty since the freeze.

**Test.** `freezes::a_follower_answers_the_reads_of_connections_that_it_accepts_on_waking_from_a_long_suspend`, `freezes::a_follower_answers_the_write_of_a_connection_that_is_opened_just_after_a_long_suspend`, and `limits/woken_follower_closes_new_connections.py`. The test of writes that waited in a backlog is unchanged.

**Cost.** A connection from the backlog is closed at its first write, however much later that comes, and its client must connect again.

**What remains.** The HTTP server does not report when its backlog is empty, so its connections still count as old for a second, and their writes fail. `limits/woken_follower_fails_new_http_writes.py` shows that.
