"""A few of the simulator's seeds give a refusal that a promise forbids, and whose cause has not been traced."""

from ignored_story import *

judge("replay::seeds_whose_refusals_have_not_been_traced_pass", "a command is refused with no cause that the promises allow")
