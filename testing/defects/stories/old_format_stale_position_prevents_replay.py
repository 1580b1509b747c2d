"""Before format 10, a salvage loses an object and uncovers an older position. The log is complete, but is not replayed."""

from ignored_story import *

judge(
    "store::recover::tests::a_complete_log_of_an_older_format_is_replayed_although_the_position_is_stale",
    "a recovery gives up an object that the log still had",
    binary="liana_store",
)
