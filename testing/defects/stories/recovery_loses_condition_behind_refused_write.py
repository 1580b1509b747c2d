"""An entry's write to a lost object had been refused. A recovery gives the entry's later writes higher versions, so a condition on one fails."""

from ignored_story import *

judge(
    "state::tests::lost_rows::a_condition_that_held_behind_a_refused_write_to_a_lost_object_still_holds",
    "a recovery loses an acknowledged write to an intact object",
    binary="liana_store",
)
