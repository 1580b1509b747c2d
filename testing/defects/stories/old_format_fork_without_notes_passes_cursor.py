"""Until format 10 is finalised, only a node's own notes say for which shard it has used a number. A shard goes back to an old disk, and uses higher
numbers for other shards under an earlier release, which keeps no notes. No link is left one-sided by that, but the loss is never reported."""

from ignored_story import *

judge(
    "outbox_numbers::a_cursor_of_an_older_format_shows_the_loss_even_if_the_fork_has_no_notes",
    "the shard serves without links whose inverses another shard has, and is not named as lost",
)
