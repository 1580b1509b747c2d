"""Until format 10 is finalised, a refused block takes no numbers in the outbox. So the rows behind one that a recovery cannot decide get
lower numbers than they first had, and the destination skips one that it has never had."""

from ignored_story import *

judge(
    "state::tests::outbox_padding::no_row_of_an_older_format_that_follows_an_undecided_block_passes_for_a_duplicate",
    "a recovery leaves a link with one side, although its list was intact",
    binary="liana_store",
)
