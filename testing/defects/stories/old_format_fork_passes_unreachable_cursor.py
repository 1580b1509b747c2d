"""Until format 10 is finalised, a cursor is only a number. A shard goes back to an old disk, and uses higher numbers for other shards before it
can reach the cursor. The loss must be reported all the same."""

from ignored_story import *

judge(
    "outbox_numbers::a_cursor_of_an_older_format_shows_the_loss_even_if_the_forks_numbers_have_passed_it",
    "the shard serves without links whose inverses another shard has, and is not named as lost",
)
