"""An unverified copy has an older row of a cursor, and its log ends with a repeated delivery and a block."""

from ignored_story import *

judge(
    "state::tests::outbox_padding::no_row_that_follows_a_delivery_to_a_stale_cursor_is_applied_twice",
    "a healthy shard makes the block's part twice",
    binary="liana_store",
)
