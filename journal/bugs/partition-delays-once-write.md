# A partition could hold a keyed write for longer than its key lasts

It was found after [an earlier fix](frozen-follower-repeats-once-write.md). `partition_delays_once_write.py` shows it.

The kernel sends no probe while a reply is unacknowledged, which is the usual state of a busy connection. So a partition could still hold a write for a quarter of an hour. This was thought to be beyond the follower,
but its kernel knows how long a reply has waited, and `TCP_USER_TIMEOUT` now ends the connection. The Python client's reset was tried by hand in a partition, and its write was not made.

**Cost.** A client that acknowledges nothing for 45 s is disconnected.
