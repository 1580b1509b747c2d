"""A block with links needs six round trips, and a handover pauses each of its shards for about three and a half. Between regions that are 500 ms apart,
that no longer fits in the block's time."""

from ignored_story import *

judge(
    "handovers::no_block_fails_while_shards_move_between_regions_that_are_half_a_second_apart",
    "blocks fail while shards move, with no fault",
)
