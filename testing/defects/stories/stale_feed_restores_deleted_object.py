"""Missing tables take a copy's counters, feed and log back to before a deletion, which only the graph has kept."""

from ignored_story import *

judge(
    "store::recover::tests::a_stale_feed_does_not_restore_a_deleted_object_although_nothing_shows_that_it_is_stale",
    "a recovery restores an object that had been deleted",
    binary="liana_store",
)
