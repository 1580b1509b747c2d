"""Until format 10 is finalised, a cursor is only a number. A shard goes back to an old disk, uses higher numbers for other shards, and restarts
again before it can reach the cursor. No link is left one-sided by that, but the loss is never reported."""

from ignored_story import *

judge(
    "outbox_numbers::a_cursor_of_an_older_format_shows_the_loss_even_if_the_fork_has_passed_it_and_restarted",
    "the shard serves without links whose inverses another shard has, and is not named as lost",
)
