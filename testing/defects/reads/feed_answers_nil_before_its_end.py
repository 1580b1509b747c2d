"""With no fault, `XREAD` answers nil although its streams have thousands of unread entries, so a consumer
takes itself for caught up.

Promise: "A reply may hold fewer entries than were asked for, so read until you get nil". Only "a stream that
cannot be reached" is left out (docs/reference/protocol.md, The change feed; API.md). Here every stream can be
reached, and the cluster is nearly idle.

Trigger: 80 consumers replay the same 8 MB from the start, as after a deploy, each until it gets nil. One of
the 20 shards has no changes. CONTROL=1 has 8 consumers. With LARGE=1 the objects have 1 MB, and four
consumers are enough.

Cause: a leader's worker serves backlogs from one FIFO queue at 20 MiB/s (core/leader/src/feed.rs,
BYTES_PER_TICK), but answers for a quiet shard from memory. That sets `has_reached_any`, so after
FEED_STRAGGLER_WAIT `PendingCommand::is_ready` (core/follower/src/feed/command.rs) leaves out the streams that
are only queued, and `reply` renders nil. It asks `waits_for_busy_source`, for `OVERLOADED`, only if no stream
at all has answered."""

import collections
import itertools
import os
import re
import threading
import time

from harness import PORT, C, Err, enc, liana, serve, verdict

OBJECTS, SIZE, MANY, FEW = (60, 10**6, 4, 1) if os.environ.get("LARGE") else (2000, 4000, 80, 8)
CONSUMERS = int(os.environ.get("CONSUMERS", FEW if os.environ.get("CONTROL") else MANY))
assert serve(None, "--threads", 1).ok
c = C()
shards = int(re.search(rb"shards:(\d+)", c("INFO"))[1])
ids = list(itertools.islice((i for i in itertools.count(1) if c("LOCATE", i)[0] != 0), OBJECTS))
c.many(enc("OBJ.PUT", i, "t", "x" * SIZE) for i in ids)
time.sleep(3)
got, errors = [], collections.Counter()


def consume():
    c, at, n = C(), {b"changes:%d" % i: "0" for i in range(shards)}, 0
    while (reply := c("XREAD", "STREAMS", *at, *at.values())) is not None:
        if isinstance(reply, Err):
            errors[reply.split()[0]] += 1
            continue
        for stream, entries in reply:
            at[stream], n = entries[-1][0], n + len(entries)
    got.append(n)


threads = [threading.Thread(target=consume) for _ in range(CONSUMERS)]
[t.start() for t in threads]
[t.join() for t in threads]
assert len(got) == CONSUMERS and liana("status", "--connect", f"127.0.0.1:{PORT}")[0] == 0
short = sorted(n for n in got if n < len(ids))
verdict(
    short,
    f"{len(short)} of {CONSUMERS} consumers got nil before the last change; {dict(errors)}",
)
