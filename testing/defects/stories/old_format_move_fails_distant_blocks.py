"""Before format 10, a handover waits up to a second for its outbox. Between regions that are 350 ms apart, that does not fit in a block's time."""

from ignored_story import *

judge(
    "handovers::no_block_fails_while_shards_of_an_older_format_move_between_distant_regions",
    "blocks fail while shards move, with no fault",
)
