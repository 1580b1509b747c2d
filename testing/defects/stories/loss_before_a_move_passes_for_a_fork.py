"""A sole voter loses writes that a fast clock had dated, and is then replaced while the only witness is cut off. The lost versions are
above the one at the move, so they pass for a fork of the former voter, and the shard goes on serving."""

from ignored_story import *

judge(
    "outdated_configs::writes_that_a_fast_clock_dated_and_that_were_lost_before_a_move_are_not_taken_for_a_fork",
    "the shard serves although a witness has shown a loss",
)
