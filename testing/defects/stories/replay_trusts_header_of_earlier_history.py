"""A salvage loses a recovered copy's position, and brings back the earlier history's header and first entry. The items were ahead of the clock."""

from ignored_story import *

judge(
    "store::recover::tests::a_log_that_a_recovery_has_begun_is_not_replayed_although_an_earlier_header_fits_it",
    "a recovery drops the rows from before an earlier recovery",
    binary="liana_store",
)
