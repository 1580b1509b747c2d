"""A cluster's only leader and its follower return as whole machines from before it grew, while they are cut off."""

from ignored_story import *

judge(
    "outdated_configs::a_write_that_the_first_leaders_acknowledge_while_they_are_restored_and_cut_off_is_kept",
    "a write that they acknowledge is gone after the heal",
)
