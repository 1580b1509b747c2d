"""A shard is recovered with a fast clock, and again with a right one. Its voter restarts, and a cursor of the first history returns after the clock has passed its id."""

from ignored_story import *

judge(
    "outbox_numbers::a_replaced_history_does_not_stop_a_restarted_shard_once_the_clock_has_passed_its_id",
    "the shard refuses until it is recovered once more",
)
