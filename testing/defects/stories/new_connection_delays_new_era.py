"""A leader is replaced, and its successor connects to a shard's primary just before that begins an era."""

from ignored_story import *

judge(
    "replay::a_new_connection_does_not_make_a_primary_lose_the_election_that_begins_its_era",
    "a link is refused because its inverse's shard has had no primary for over a second",
)
