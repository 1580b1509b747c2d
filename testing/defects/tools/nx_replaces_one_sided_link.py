"""A recovery in format 11 has left links on one side only. `LINK.ADD ... NX` is decided by the side that
orders a link, so it can call a link new that a `FRESH` read of its list has just shown, and replace it.
"""

from harness import verdict
from one_sided import lose_a_disk

c, served = lose_a_disk("--format", 11)
assert all(c("LINK.GET", user, "likes", post, "FRESH")[2] for user, post in served), (
    "set-up: a link is absent"
)
added = sum(c("LINK.ADD", user, "likes", post, "NX")[0] == 1 for user, post in served)
verdict(added, f"NX added {added} of {len(served)} links that FRESH had just shown")
