"""Beside a few clients that are slow to read, one plan that waits for an unreachable shard makes a proxy hold
other clients' plans of cached items for 3.5 s, and sometimes refuse one.

Promises 7 (a cut-off region answers reads without options), and `OVERLOADED` only for more load than can be
carried.

Trigger: default `--memory`. Eight clients pipeline reads of 1 MB and do not read for some seconds. Region a
is cut off. One client sends a plan of 300 ids with FRESH, whose second round must wait (so do two more).
Others send plain plans of 300 cached ids. CONTROL=1 leaves out the slow readers.

Cause: `Budget::admit_wide_round` (tools/proxy/src/budget.rs, 321a7ede) lets one round of over 200 ids run for
each thread while half of the memory is in use, and a round keeps that turn while it waits for a shard."""

import os
import threading
import time

from harness import C, Err, enc, mem, timed, verdict
from regions import PROXY, must, proxy, start

F = start("--shards", 3, "--followers", 1, "--survive", "node")["a-follower-1"]
c = C(F)
c("LINK.DEFINE", "l")
near = next(i for i in range(2, 99) if c("LOCATE", i)[1] == b"a")
c.many([enc("OBJ.PUT", 1, "t", "x" * 1000000), *(enc("LINK.ADD", near, "l", i) for i in range(500, 800))])
p = proxy(F)
time.sleep(2)
plan = "PLAN", "RANGE", near, "l", 0, 300, "COUNT", "@1", "l"
assert not isinstance(C(PROXY)(*plan), Err)
slow = [C(PROXY) for _ in range(0 if os.environ.get("CONTROL") else 8)]
for s in slow:
    s.s.sendall(enc("OBJ.GET", 1) * 100)
    time.sleep(0.3)
must("isolate", "a")
replies = []


def ask():
    reply, ms = timed(C(PROXY), *plan)
    replies.append((reply if isinstance(reply, Err) else "ok", round(ms)))


stuck, *more = C(PROXY), C(PROXY), C(PROXY)
[s.s.sendall(enc(*plan, "FRESH")) for s in (stuck, *more)]
time.sleep(0.05)
threads = [threading.Timer(0.05 * n, ask) for n in range(20)]
[t.start() for t in threads], [t.join() for t in threads]
refused = [r for r, _ in replies if r != "ok"]
print(mem(p.pid), "MiB", refused[:1], str(stuck.read())[-120:])
verdict(
    refused or max(ms for _, ms in replies) > 2000,
    f"{len(refused)} of 20 plain plans were refused, and the slowest took {max(ms for _, ms in replies)} ms",
)
