"""A block with ONCE and a new id has followed another through a coordinator that is not its own, and was made after its key shard had left.
That shard returns, and the one that was chosen instead leaves. A lone retry is then relayed three times, over round trips of 280 ms."""

from ignored_story import *

judge(
    "placements::the_retry_of_a_block_that_its_delegate_has_placed_is_not_refused_between_distant_regions",
    "the retry gets OVERLOADED, with no fault",
)
