# Bulk writers got another client's writes refused

**It is fixed.**

**How it showed.** In `bulk_writers_get_other_writes_refused.py`, 9 of a client's 48 small writes got `OVERLOADED` beside three busy connections, and the rest took 3 s instead of 0.6 s.

**Cause.** A shard's writes waited in one queue, in the order of their arrival. Only reads were admitted in turns.

**Fix.** Each connection has a line of its own, and the lines are [served in turns, by bytes](../../core/follower/src/fair_queue.rs). The small writes then took 0.7 s, and none was refused.

**Test.** The story `a_small_write_does_not_wait_behind_other_connections_bulk_loads`.

**Cost.** Each write is put in a hash table and a small tree. We did not measure that.

**Review.** The story fails if one connection is always served first. We read how retries return to the front of their lines, and found no way to reorder them.
