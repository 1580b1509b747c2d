"""A stopping leader's handover waits up to a second for its outbox. Between regions that are 350 ms apart, that does not fit in a block's time."""

from ignored_story import *

judge(
    "handovers::no_block_fails_while_a_distant_leader_stops",
    "blocks fail while a leader stops",
)
