"""A lost position has the id of a new change, whose primary is then followed by over 256 others."""

from ignored_story import *

judge(
    "lost_writes::a_stamp_shows_that_a_position_is_lost_after_hundreds_of_failovers",
    "the lost position gets no TRIMMED, although it has another primary's stamp",
)
