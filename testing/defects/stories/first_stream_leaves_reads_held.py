"""Two regions of a large cluster are cut off together, just after one of their followers has started."""

from ignored_story import *

judge(
    "replay::a_follower_that_has_just_started_does_not_hold_reads_after_its_first_stream_has_caught_up",
    "a read is refused although its shard's stream has had every known write for over two seconds",
)
