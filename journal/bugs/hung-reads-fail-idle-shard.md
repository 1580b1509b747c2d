# The first write to each idle shard failed if its primary's reads hung

It was found after [an earlier fix](hung-disk-keeps-primaries.md). `hung_reads_fail_first_write_of_idle_shard.py` shows it.

A hung read is a fact about the node, so its workers now [share how long they have waited](../../core/store/src/store/read_waits.rs) for their prefetches. After 3.5 s every primary of the node
sends its status, and a voter that is level with it asks for the role, unless its own node's reads have lately stalled too. The stories of idle primaries in `slow_disks.rs` show it. No format changes, but a voter
of an older release does not ask.

**Review.** In the simulator, a reviewer slowed the reads of all three disks, sent 40 bursts of writes to one shard, and counted the terms of an idle one. It kept its primary with reads of 4 s, and of a random 3 to 6 s.
With 15 s between the bursts, it had 2 new terms with random reads of 0.1 to 6 s, 4 with reads of 8 s, and 24 with reads of 20 s. So equally slow disks can move an idle primary back and forth. It was at home and took a write once the disks were fast again.
