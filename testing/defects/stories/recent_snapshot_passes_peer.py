"""A voter is resumed from a snapshot of its memory. The remaining peer has heard it since, but only within the same half second, so its
sighting shows nothing, and the two elect a primary that lacks an acknowledged write."""

from ignored_story import *

judge(
    "fencing::a_voter_that_is_resumed_from_a_snapshot_is_noticed_by_a_peer_that_has_heard_it_only_just_since",
    "the primary lacks an acknowledged write",
)
