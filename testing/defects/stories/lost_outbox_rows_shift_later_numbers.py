"""A copy has lost the last row of a backlog. The recovery cannot number the next row, from the end of its log, and so leaves it empty."""

from ignored_story import *

judge(
    "state::tests::outbox_padding::no_row_that_follows_a_lost_row_passes_for_a_duplicate",
    "a recovery leaves a link with one side, although its entry and its list were intact",
    binary="liana_store",
)
