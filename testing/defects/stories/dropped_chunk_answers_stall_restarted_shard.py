"""All voters of a shard restart, and one needs a snapshot. Its packets to the sender are delayed once, by 1.7 s."""

from ignored_story import *

judge(
    "stale_followers::a_restarted_shard_resumes_soon_after_a_snapshots_receiver_was_briefly_unheard",
    "the shard has not resumed five seconds after the delayed packets arrived",
)
