# A deep pipeline of writes waited in its socket, where no deadline runs

**It is fixed** for a pipeline whose writes run out of time. One that is merely sent faster than it is served is held back by TCP, as before.

**How it showed.** In `deep_pipeline_of_writes_waits_in_its_socket.py`, 40 MB of blocks and merges must take turns. The slowest answer came 9 to 16 s after its command was sent.

**Cause.** A session takes at most 8 MB of unanswered writes. The rest waited in the follower's backlog and in both machines' socket buffers, and each part got a deadline of its own when its turn came.

**Fix.** If a write runs out of time while its session has left input unread, the session [refuses its writes](../../core/follower/src/session/writes.rs) with `OVERLOADED` for 0.8 s, which empties those buffers.
The slowest answer now takes 4.0 s. [Deep pipelines of reads](deep-pipeline-fails-in-rounds.md) have a like rule.

We did not date input by the most that it can have waited. A follower cannot see the client's buffer, so it would have to assume 16 MB, and would shed every bulk load that is served at under about 10 MB a second.
Such a load's commands can still wait for over five seconds before the follower reads them, while each is served promptly.

**Test.** The story `a_pipeline_of_writes_that_is_deeper_than_its_connections_bounds_is_answered_in_time`, which failed without the fix.

**Cost.** In those 0.8 s the connection's writes to healthy shards are refused too, and so are writes that it has only just sent.

**Review.** Loads of 500,000 small writes, of 120 MB, and of 300,000 writes to one object were neither refused nor reordered in a healthy cluster. But [a slow `CONFLICT` set off the shedding](slow-conflict-sheds-pipeline.md),
and [the load that TCP holds back](bulk-load-waits-in-socket.md) does break the contract.
