"""A flood of large, valid `PATCH` requests takes a follower beyond `--memory` plus the margin for "the worst
clients".

Promise: a follower stays within `--memory` plus 128 MiB and three times `--client-memory`, here 576 MiB,
which is what to set its container's limit to (docs/operate/memory.md; OV-7, SE-3).

Trigger: 1,800 HTTP connections each send a patch of 2 MB (1 MB of text, and nulls), again and again, beside a
full cache. CONTROL=1 sends the same text with `PUT`.

Cause: the HTTP budget counts a body once. But `objects::merge` (server/http/src/api/objects.rs) keeps its
`RawBody` until the follower has answered, beside the encoded command that waits in `Command::exchange`, and
the follower's own budget comes on top."""

import collections
import http.client
import json
import os
import threading
import time
import tomllib

from harness import PORT, TMP, C, enc, mem, pid, ready, spawn, verdict

LIMIT = 64 + 128 + 3 * 128
dev_flags = [
    "--regions",
    "a",
    "--survive",
    "nothing",
    "--followers",
    1,
    "--threads",
    1,
    "--follower-memory",
    "64MiB",
    "--leader-memory",
    "256MiB",
]
assert ready(spawn(["dev", "--dir", f"{TMP}/dev", "--port", PORT, *dev_flags], "dev.log")).ok
nodes = tomllib.load(open(f"{TMP}/dev/cluster.toml", "rb"))["node"]
port = next(int(it["http"].split(":")[1]) for it in nodes if it["role"] == "follower")
c = C()
c.many((enc("OBJ.PUT", 10**8 + i, "t", "c" * 8000) for i in range(9000)), 200)
c.many((enc("OBJ.GET", 10**8 + i) for i in [*range(9000)] * 2), 200)
c("OBJ.PUT", 3, "t", "{}")
text = "x" * 1_000_000
method, body = (
    ("PUT", {"type": "t", "data": text})
    if os.environ.get("CONTROL")
    else ("PATCH", {"text": text} | {f"old-{i:0200}": None for i in range(4800)})
)
body, statuses, end = json.dumps(body).encode(), collections.Counter(), time.time() + 15


def flood():
    while time.time() < end:
        h = http.client.HTTPConnection("127.0.0.1", port, timeout=20)
        try:
            while time.time() < end:
                h.request(method, "/v1/objects/3", body, {"content-type": "application/json"})
                response = h.getresponse()
                response.read()
                statuses[response.status] += 1
        except (OSError, http.client.HTTPException):
            statuses["closed"] += 1
            time.sleep(0.1)


threads = [threading.Thread(target=flood) for _ in range(int(os.environ.get("CONNECTIONS", 1800)))]
[t.start() for t in threads]
[t.join() for t in threads]
assert statuses[200], statuses
peak = mem(pid("a-follower-1"))
verdict(peak > LIMIT, f"the follower's peak was {peak} MiB, where {LIMIT} are allowed; {dict(statuses)}")
