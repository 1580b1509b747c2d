"""A sole voter loses a term whose writes a fast clock had dated, and the shard moves. The only witness is a learner that is down until the
clocks have passed the lost versions. Its copy is then what a fork would have left, but it must stop the shard."""

from ignored_story import *

judge(
    "outdated_configs::a_loss_before_a_move_is_not_taken_for_a_fork_however_long_its_witness_was_down",
    "the shard serves although a witness has the lost writes",
)
