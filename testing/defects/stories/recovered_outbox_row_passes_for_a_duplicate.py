"""A recovery cannot decide a block at the end of the log, because its condition's object is lost. The later rows of the outbox
get lower numbers than they first had, and the destination skips one that it has never had."""

from ignored_story import *

judge(
    "state::tests::outbox_padding::no_row_that_follows_an_undecided_block_passes_for_a_duplicate",
    "a recovery leaves a link with one side, although its list was intact",
    binary="liana_store",
)
