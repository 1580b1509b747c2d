"""An entry merges into a large object, so its next merge is refused for its cost. A copy that has lost the large object makes that merge."""

from ignored_story import *

judge(
    "state::tests::lost_rows::a_merge_that_was_refused_for_a_lost_objects_cost_is_not_made",
    "a recovery makes a write that had been refused",
    binary="liana_store",
)
