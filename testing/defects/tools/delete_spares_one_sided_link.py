"""A recovery has left links on one side only. `LINK.DEL` finds nothing on the side that orders such a link, and leaves the other side served."""

from one_sided import *

c, served = lose_a_disk()
c.many(enc("LINK.DEL", user, "likes", post) for user, post in served)
left = likes(c)
verdict(left, f"{len(left)} of {len(served)} links are served after their acknowledged deletes")
