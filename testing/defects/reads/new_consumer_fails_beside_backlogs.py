"""With no fault, a consumer that only wants to start at "now" cannot, while others replay the feed. `liana
changes` exits.

Promise: consumers with a backlog "delay each other", while those under 2 s behind have a share of their own
(docs/reference/fault-model.md). "The command outlasts any outage" (docs/reference/commands.md; FE-11).
`OVERLOADED` means that the load is more than the cluster can carry (OV-1). Here a consumer that is already at
the end goes on unharmed, and the CPU is nearly idle.

Trigger: 250 connections replay the feed. CONTROL=1 has 8.

Cause: every client, and `liana changes`, finds "now" with `XINFO STREAM` on each shard. That is
`FeedQuery::Ends`, which `PageRequest::class` (core/leader/src/feed.rs) always puts at the end of the
backlog's queue, although the caller needs only `last-generated-id`, which is in memory. `first_checkpoint`
(tools/data/src/changes/mod.rs) is outside the loop that retries."""

import os
import re
import threading
import time

from harness import PORT, C, enc, serve, spawn, verdict

assert serve(None, "--threads", 1).ok
c = C()
shards = int(re.search(rb"shards:(\d+)", c("INFO"))[1])
streams = [f"changes:{i}" for i in range(shards)]
c.many(enc("OBJ.PUT", i, "t", "x" * 4000) for i in range(2000))
changes = ["changes", "--connect", f"127.0.0.1:{PORT}"]
earlier = spawn(changes, "earlier.log")
time.sleep(3)


def replay():
    c = C()
    try:
        while True:
            c("XREAD", "STREAMS", *streams, *[0] * shards)
    except OSError:
        pass


for _ in range(int(os.environ.get("CONSUMERS", 8 if os.environ.get("CONTROL") else 250))):
    threading.Thread(target=replay, daemon=True).start()
    time.sleep(0.02)
time.sleep(3)
new, began = spawn(changes, "new.log"), time.time()
while new.poll() is None and '"op"' not in new.log() and time.time() < began + 60:
    c("OBJ.PUT", 1, "t", "live")
    time.sleep(0.2)
took = time.time() - began
assert '"op"' in earlier.log()
verdict(
    '"op"' not in new.log() or took > 5,
    f"after {took:.1f} s, `liana changes` has the exit code {new.poll()}, "
    f"and says: {new.log()[:160].strip()}",
)
