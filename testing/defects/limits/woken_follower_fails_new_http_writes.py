"""A follower that wakes from a pause of over 30 s fails the writes of the HTTP connections that are opened in
the next second.

The manual says only that such a follower closes each *open* connection at its next write.

Trigger: pause a follower for 35 s. After it has resumed, open a connection for one delete every 50 ms.
CONTROL=1 pauses it for 5 s.

Cause: the HTTP server does not report when its listener's backlog is empty, so its connections count as old
ones for a second (journal/bugs/woken-follower-closes-new-readers.md).
"""

import collections
import http.client
import threading
import time
import tomllib

from harness import PORT, os, verdict
from nodes import saved
from regions import must, start

start("--shards", 3, "--followers", 1)
nodes = tomllib.load(open("dev/cluster.toml", "rb"))["node"]
address = next(node["http"] for node in nodes if node["name"] == "a-follower-1")
saved(PORT, "OBJ.PUT", 1, "t", "x")
outcomes = []


def delete():
    try:
        connection = http.client.HTTPConnection(address, timeout=10)
        connection.request("DELETE", "/v1/objects/2")
        outcomes.append(connection.getresponse().status)
    except OSError:
        outcomes.append("closed")


must("pause", "a-follower-1")
time.sleep(5 if os.environ.get("CONTROL") else 35)
must("resume", "a-follower-1")
threads = [threading.Timer(0.1 + 0.05 * n, delete) for n in range(40)]
[thread.start() for thread in threads]
[thread.join() for thread in threads]
verdict("closed" in outcomes or 504 in outcomes, f"the deletes got {dict(collections.Counter(outcomes))}")
