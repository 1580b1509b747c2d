"""Two voters of three go back to old disks, and on the third, the row with the copy's position is damaged. That copy has the only record of
an acknowledged write. It is kept, but is no evidence, so the shard goes on serving."""

from ignored_story import *

judge(
    "last_copies::a_damaged_copy_without_a_position_exposes_old_disks",
    "the shard serves without a write that a damaged copy has, and is not named as lost",
)
