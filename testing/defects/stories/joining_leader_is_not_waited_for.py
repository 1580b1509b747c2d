"""A leader is copied as a whole machine just after another has been added. A shard moves to the new one, and the copy comes back
while it is cut off. Its config names the new leader, but it does not wait for one that had no shard yet."""

from ignored_story import *

judge(
    "outdated_configs::a_former_voter_waits_for_a_leader_that_was_joining_when_its_machine_was_copied",
    "the former voter served a fork",
)
