# An idle node did not know that its reads hung, and slow disks moved idle primaries back and forth

It was found after [an earlier fix](hung-disk-keeps-primaries.md). The moves showed in the review of [the fix for idle shards](hung-reads-fail-idle-shard.md).

Both those and the first write to a node that had read nothing (`hung_reads_fail_first_write_of_idle_node`) had one cause: a node knew nothing of its reads until a write needed one. Each leader now
[probes its disk](../../server/node/src/disk/rocks/probe_file.rs) on every heartbeat tick, by dropping a small file from the page cache and reading it. So a hung node finds out within 3.8 s, and a slow voter knows that it is slow.
On real processes the primaries moved after 4.3 s (`idle_leader_keeps_primaries_while_reads_hang.py`), and the kernel counted 16 KiB read from the disk for each probe.
A replica also no longer forgets a long wait while the next is under way, which had made a disk with waits of 20 s seem fast at the start of each. The tests are `a_node_that_takes_no_writes_finds_out_that_its_reads_hang`,
`the_first_write_to_an_idle_node_succeeds_five_seconds_after_its_reads_hung` and `no_primary_moves_between_bursts_of_writes_however_slow_all_disks_are`. The cost is three small reads a second. A cache below the page cache, such as that of ZFS or of a
storage controller, can answer the probe, and then a hang shows only when a write needs a read.
