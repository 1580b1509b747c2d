"""A leader's reads hang, while its syncs work. Its busy shard moves at once. An idle one stays until a write needs a read, and that write
ends in `UNKNOWN`."""

from ignored_story import *

judge(
    "slow_disks::an_idle_primary_hands_over_once_another_shard_has_shown_that_its_reads_hang",
    "the first write to an idle shard failed, ten seconds after its primary's reads hung",
)
