"""Another shard's leader, which has missed the move, applies a link of the former voters' fork. Its cursor then counts numbers that the
present voters would use for other links, so they refuse."""

from ignored_story import *

judge(
    "outbox_numbers::a_fork_that_has_reached_another_shards_cursor_does_not_stop_the_present_voters",
    "the present voters refuse",
)
