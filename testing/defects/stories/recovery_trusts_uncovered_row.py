"""A lost table uncovers an older version of an object. The end of the log names that version in a condition, which had failed."""

from ignored_story import *

judge(
    "state::tests::lost_rows::a_refused_write_is_not_made_although_a_lost_table_uncovers_the_version_that_it_names",
    "a recovery makes a write that had been refused",
    binary="liana_store",
)
