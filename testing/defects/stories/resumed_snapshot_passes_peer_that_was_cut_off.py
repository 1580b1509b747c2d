"""A voter helps to commit a write, and is resumed from an earlier snapshot of its memory. The primary is dead, and the third voter was cut off throughout."""

from ignored_story import *

judge(
    "fencing::a_voter_that_is_resumed_from_a_snapshot_is_noticed_by_a_peer_that_was_cut_off",
    "the new primary lacks an acknowledged write",
)
