"""A follower that wakes from a pause of over 30 s closes the connections that are opened in the next second,
even those that only read.

The contract: every command gets its answer within 5 seconds (G1). The manual says only that such a
follower closes each *open* connection at its next write.

Trigger: pause a follower for 35 s. After it has resumed, open a connection for one read every 25 ms.
CONTROL=1 pauses it for 5 s.

Cause: the node cannot tell which connections have waited in its listener's backlog, so it closes all that
it accepts for a second (journal/bugs/frozen-follower-repeats-once-write.md).
"""

import threading
import time

from harness import PORT, Err, os, verdict
from nodes import ask, saved
from regions import must, start

start("--shards", 3, "--followers", 1)
saved(PORT, "OBJ.PUT", 1, "t", "x")
must("pause", "a-follower-1")
time.sleep(5 if os.environ.get("CONTROL") else 35)
must("resume", "a-follower-1")
replies = []
threads = [
    threading.Timer(0.1 + 0.025 * n, lambda: replies.append(ask(PORT, "OBJ.GET", 1))) for n in range(100)
]
[thread.start() for thread in threads]
[thread.join() for thread in threads]
closed = sum(isinstance(reply, Err) and reply.startswith("UNREACHABLE") for reply in replies)
verdict(closed, f"{closed} of {len(replies)} connections that were opened after the pause got no answer")
