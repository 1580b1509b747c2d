"""A copy has lost a cursor, and the end of its log has a delivery that was sent before the one before it was confirmed."""

from ignored_story import *

judge(
    "state::tests::outbox_padding::a_copy_that_has_lost_a_cursor_keeps_the_next_part",
    "a recovery leaves out a block's part that had been made",
    binary="liana_store",
)
