"""A block with ONCE has followed another through a coordinator that is not its own. It is retried, with a further block behind it,
over round trips of 280 ms. The retry takes eight of them, and the next block must wait for its answer."""

from ignored_story import *

judge(
    "pipelines::a_block_behind_the_retry_of_a_delegated_block_is_not_refused",
    "the block behind the retry gets OVERLOADED, with no fault",
)
