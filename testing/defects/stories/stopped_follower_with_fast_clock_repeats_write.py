"""A follower starts with a clock that is 20 minutes fast, and takes a keyed write before it has reached any node. All of its clocks then stop for 20 minutes."""

from ignored_story import *

judge(
    "writes::a_write_does_not_outlive_its_key_in_a_stopped_follower_that_had_just_started_with_a_fast_clock",
    "the follower makes the write again, over a newer value",
)
