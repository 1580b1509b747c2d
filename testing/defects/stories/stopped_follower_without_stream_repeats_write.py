"""A follower takes a keyed write for a shard of which it has no stream. All of its clocks then stop for 20 minutes, and the write is retried elsewhere."""

from ignored_story import *

judge(
    "writes::a_write_does_not_outlive_its_key_in_a_stopped_follower_that_had_no_stream",
    "the follower makes the write again, over a newer value",
)
