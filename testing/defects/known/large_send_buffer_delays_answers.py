"""A command that waits in a large send buffer is answered over five seconds after it was sent.

Promise: every command gets its answer within 5 seconds, whatever has failed behind the follower.

Trigger: the leaders hang, and a client sends 40 writes of 1 MB at once, which its socket takes. A TCP
proxy's buffers have the same effect. With CONTROL=1 it sends four."""

import os
import socket
import time

from common import cluster, codes, ok
from harness import C, enc, fault, verdict

SO_SNDBUFFORCE = 32
writes = [enc("OBJ.PUT", id, "t", "x" * 10**6) for id in range(4 if os.environ.get("CONTROL") else 40)]
c = C(cluster("a,b,c", 2, 3)["a"], timeout=60)
ok(c, "OBJ.PUT", 1, "t", "x")
c.s.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 64 << 20)
for region in "bc":
    assert fault("pause", f"{region}-leader-1")[0] == 0
c.s.sendall(b"".join(writes))
sent = time.time()
replies = [c.read() for _ in writes]
waited = time.time() - sent
verdict(waited > 5, f"the last answer came {waited:.1f} s after its command was sent: {codes(replies)}")
