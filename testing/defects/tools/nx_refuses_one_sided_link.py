"""A recovery has left links on one side only. `LINK.ADD ... NX` must not call such a link new."""

from harness import Err, verdict
from one_sided import lose_a_disk

c, served = lose_a_disk()
replies = [c("LINK.ADD", user, "likes", post, "NX") for user, post in served]
added = sum(not isinstance(reply, Err) and reply[0] == 1 for reply in replies)
verdict(added, f"NX added {added} of {len(served)} links that FRESH had just shown")
