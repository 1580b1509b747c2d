"""Before format 10, a copy's position is unreadable, and its log of 25 MiB is complete."""

from ignored_story import *

judge(
    "store::recover::tests::a_long_log_of_an_older_format_is_replayed_in_small_batches_although_the_position_is_unreadable",
    "the recovery holds the whole log in memory",
    binary="liana_store",
)
