"""A connection looks up 700,000 ids that have no object, while its region's leader is paused. The region is then cut off, and the connection is
refused unchanged objects that it has never named, because its record of what it has seen has become coarser than the items.
Promise 7 lets promises 2 and 8 outrank it only item by item. A new connection is the control.
"""

from fallback import *

start()
C().many(enc("OBJ.PUT", id, "t", id) for id in range(200))
healthy()
port = ports("c-follower-1")[0]
c = C(port)
follower_ahead()
c.many((enc("OBJ.GET", id) for id in range(10**6, 10**6 + 700_000)), 1000)
cut_off()
refused = lambda c: [reply for reply in pipeline(c, [("OBJ.GET", id) for id in range(200)]) if isinstance(reply, Err)]
old, new = refused(c), refused(C(port))
assert not new, f"the control failed: {new[0]}"
verdict(old, f"the old connection was refused {len(old)} of 200 unchanged objects that it had never named" + (f": {old[0]}" if old else ""))
