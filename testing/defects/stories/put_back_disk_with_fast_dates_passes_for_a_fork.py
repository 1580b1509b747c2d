"""A sole voter loses a term whose writes a fast clock had dated, and the shard moves. Once the clocks have passed the lost versions, the
voter's own disk with those writes is put back. It is what a fork would have left, so it is quarantined, and the shard goes on serving."""

from ignored_story import *

judge(
    "outdated_configs::a_former_voters_disk_that_is_put_back_shows_a_loss_that_a_fast_clock_had_dated",
    "the shard serves although a witness has the lost writes",
)
