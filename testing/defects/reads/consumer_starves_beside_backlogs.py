"""With no fault, a consumer that has fallen 3 s behind on one shard gets no change at all, and no error,
while others replay the feed.

Promise: consumers with a backlog "delay each other", and are served "in the order of the requests"
(docs/reference/fault-model.md). The clients' feed "starves no shard" (CL-13), and only a stream that cannot
be reached is left out (FE-9). Here the replaying consumers get hundreds of pages meanwhile, and this one gets
none of its few bytes. If that lasts, it ends in `TRIMMED`.

Trigger: `liana changes` is restarted after 3 s, beside 120 connections that replay the feed. CONTROL=1 has 8.

Cause: as in feed_answers_nil_before_its_end.py. Its quiet shards are answered from memory, so each of its
commands ends after a second, and `cancel_requests` (core/follower/src/feed/command.rs) withdraws the one
request that matters. The next command joins the end of the queue again. The replaying consumers have reached
no stream, so theirs keep their places for up to 4.6 s."""

import collections
import os
import re
import threading
import time

from harness import PORT, TMP, C, enc, liana, serve, spawn, verdict

assert serve(None, "--threads", 1).ok
c = C()
shards = int(re.search(rb"shards:(\d+)", c("INFO"))[1])
c.many(enc("OBJ.PUT", i, "t", "x" * 4000) for i in range(2000))
changes = ["changes", "--connect", f"127.0.0.1:{PORT}", "--checkpoint", f"{TMP}/checkpoint"]
assert liana(*changes, "--until-caught-up")[0] == 0
c("OBJ.PUT", 1, "t", "missed")
time.sleep(3)
pages = collections.Counter()


def replay():
    c = C()
    try:
        while True:
            reply = c("XREAD", "STREAMS", *(f"changes:{i}" for i in range(shards)), *[0] * shards)
            pages[isinstance(reply, list)] += 1
    except OSError:
        pass


for _ in range(int(os.environ.get("CONSUMERS", 8 if os.environ.get("CONTROL") else 120))):
    threading.Thread(target=replay, daemon=True).start()
    time.sleep(0.02)
time.sleep(3)
consumer, began, before = spawn(changes, "changes.log"), time.time(), pages[True]
while consumer.poll() is None and "missed" not in consumer.log() and time.time() < began + 45:
    time.sleep(0.1)
verdict(
    "missed" not in consumer.log(),
    f"in {time.time() - began:.1f} s the others got {pages[True] - before} pages, "
    f"and `liana changes` printed {consumer.log()[:90]!r}",
)
