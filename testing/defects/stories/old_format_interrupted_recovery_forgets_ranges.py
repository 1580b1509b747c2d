"""Before format 10, a recovery that is interrupted and run again no longer knows which rows were lost."""

from ignored_story import *

judge(
    "store::recover::tests::an_interrupted_recovery_of_an_older_format_still_knows_the_lost_ranges",
    "a recovery makes a write that had been refused",
    binary="liana_store",
)
