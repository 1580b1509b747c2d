"""A voter's machine is resumed from a snapshot of its memory, and the primary dies. The third voter had heard from the machine after the
snapshot, but has restarted and not heard it since. The two elect a primary that lacks an acknowledged write."""

from ignored_story import *

judge(
    "fencing::a_voter_that_is_resumed_from_a_snapshot_is_noticed_by_a_peer_that_has_restarted",
    "a primary was elected that lacks an acknowledged write",
)
