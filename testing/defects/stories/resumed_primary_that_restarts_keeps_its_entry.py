"""A primary is resumed from a snapshot of its memory, proposes an entry while it is cut off, and is restarted. That entry has the term and
the index of one that it had committed before it went back, so Raft takes the two for one."""

from ignored_story import *

judge(
    "fencing::a_primary_that_is_resumed_from_a_snapshot_and_then_restarted_keeps_no_entry_in_place_of_a_committed_one",
    "a replica applied another entry than the one that was committed",
)
