"""A connection pipelines blocks and merges that must take turns, and one turn takes a second longer than the others."""

from ignored_story import *

judge(
    "pipelines::writes_that_could_finish_are_not_shed_because_one_earlier_turn_was_slow",
    "the next write is shed after 3.2 s, although it could have finished",
)
