"""The reads of a leader hang while none of its shards takes a write. Nothing tests its reads, so it keeps its primaries, and the first write
ends in `UNKNOWN`."""

from ignored_story import *

judge(
    "slow_disks::a_node_that_takes_no_writes_finds_out_that_its_reads_hang",
    "the first write to an idle leader failed, ten seconds after its reads hung",
)
