"""While its region's leader is paused, a connection deletes links that do not exist, which changes nothing.
Once the region is cut off, the connection is refused the inverse lists that the follower's cache has evicted, although the replica holds their newest version.
A write's reply names no version of the inverse list, so the follower records the shard's watermark for it.
"""

from fallback import *

LINKS = 1000

start("--follower-memory", "32KiB")
assert C()("LINK.DEFINE", "likes", "INVERSE", "liked_by") == "OK"
C().many(enc("LINK.ADD", 1, "likes", id) for id in range(LINKS))
counts = [("LINK.COUNT", id, "liked_by") for id in range(LINKS)]
newest = pipeline(C(), counts)
healthy()
port = ports("c-follower-1")[0]
c = C(port)
follower_ahead()
c.many(enc("LINK.DEL", 2, "likes", id) for id in range(LINKS))
assert pipeline(C(), [(*count, "FRESH") for count in counts]) == newest, "a list has changed"
cut_off()
new = C(port)
assert [new(*count) for count in counts] == newest, "the control failed"
refused = sum(isinstance(c(*count), Err) for count in counts)
verdict(refused, f"{refused} of {LINKS} unchanged lists were refused to the connection, and none to a new one")
