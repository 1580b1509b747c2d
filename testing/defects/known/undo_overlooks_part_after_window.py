"""A block with KEEP 2 is decided before an undo's window, and its part arrives after it.

Because of the window's link, it deletes an older one. The undo must bring that back.
"""

import time
from datetime import UTC, datetime

from harness import PORT, TMP, C, dev, fault, liana, ready, spawn, verdict
from nodes import until


def now():
    time.sleep(0.3)
    moment = datetime.now(UTC).isoformat()
    time.sleep(0.3)
    return moment


def links():
    return sorted(link[0] for link in a("LINK.RANGE", user, "seen", 0, 9, "FRESH")[2])


dev("--regions", "a,b", "--shards", 2, "--survive", "nothing")
a, b = C(), C(PORT + 1)
user, note = (next(i for i in range(1, 99) if a("LOCATE", i)[1] == home) for home in (b"a", b"b"))
assert [c("LINK.DEFINE", "seen") for c in (a, b)] == ["OK", "OK"]
place = [f"{TMP}/place", "--connect", f"127.0.0.1:{PORT}"]
assert ready(spawn(["backup", *place, "--continuous"], "backup.log")).ok
a("LINK.ADD", user, "seen", 1, "TIME", 1)
assert fault("cut", "b-leader-1", "a")[0] == 0
sender = C(PORT + 1)
block = f"MULTI\r\nOBJ.PUT {note} user new IFVERSION 0\r\nLINK.ADD {user} seen 3 TIME 3 KEEP 2\r\nEXEC\r\n"
sender.s.sendall(block.encode())
until("the block is decided", lambda: b("OBJ.GET", note))
start = now()
a("LINK.ADD", user, "seen", 2, "TIME", 2)
end = now()
assert fault("heal")[0] == 0
until("the part arrives", lambda: links() == [2, 3])
time.sleep(10)
until("the undo succeeds", lambda: liana("undo", *place, "--from", start, "--to", end)[0] == 0, every=1)
verdict(1 not in links(), f"the undo leaves {links()}")
