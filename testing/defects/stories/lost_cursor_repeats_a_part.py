"""A copy has lost a cursor, and the end of its log has a second delivery of a block's part. The part is made again, over a later delete."""

from ignored_story import *

judge(
    "state::tests::outbox_padding::a_copy_that_has_lost_a_cursor_makes_no_part_twice",
    "a recovery makes a block's part twice",
    binary="liana_store",
)
