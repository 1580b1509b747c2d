# A throttled connection's acknowledged writes took effect out of order

**How it showed.** Of 300 pipelined `OBJ.PUT`s of one object during a failover, the last was acknowledged, and the object kept the 11th.
It also happened with no fault, beside a client that filled the shard's window (`testing/defects/writes/pipelined_writes_reordered.py`).

**Cause.** Each tick moved the next few held writes of a throttled connection to the front of the shard's queue. If the previous few were still unsent, the later ones went in front of them.
The simulator never throttled a connection: its objects were too small, and its model did not know that a log entry can refuse a costly write.

**Fix.** Held writes return to the queue only when those that returned before them have left it. Holding the earlier ones again would work too, but would move the whole backlog at every new route.

**Test.** The story `a_throttled_connections_writes_keep_their_order_while_its_queue_cannot_send` throttles a connection, and then stops its queue in four ways. The model now knows the cost of large objects.
The planted defect is `retry-overtakes-retry`.

**Cost.** A retry can wait one more tick, of 50 ms.

**Review.** An independent reviewer read the queue, the session's order of blocks and the later change that extends chains, and found no fault. On real processes, four connections, mostly throttled, pipelined puts, links from both ends, blocks,
purges and keyed writes through twelve kills and pauses of leaders: 4,505 writes were acknowledged, and none was out of order. One seed in twenty now has a second run that throttles a connection (`scenario/throttling.rs`), so the random seeds catch the planted defect too.
That run sends snapshots at the full rate: at 1 MiB/s, its large objects made one of 200 trial runs miss promise 4.
