"""While half of a proxy's memory is in use, a steady trickle of plans of 300 ids keeps a plan of 19,000 from
ever having a turn. No fault. CONTROL=1 leaves out the trickle."""

import collections
import os
import random
import threading
import time

from harness import C, Err, enc, mem, ready, spawn, timed, verdict
from regions import PROXY, start

E = os.environ.get
F = start("--shards", 3, "--followers", 1, "--survive", "node")["a-follower-1"]
c = C(F)
c("LINK.DEFINE", "l")
near = next(i for i in range(2, 99) if c("LOCATE", i)[1] == b"a")
c.many([enc("OBJ.PUT", 1, "t", "x" * 1000000), *(enc("LINK.ADD", near, "l", i) for i in range(1000, 2000))])
plan = f"PLAN QUIET RANGE {near} l 0 1000".split() + [
    w for o in range(19) for w in f"QUIET RANGE @1 l {o} 1".split()
]
small = f"PLAN RANGE {near} l 0 300 COUNT @1 l FRESH".split()
p = ready(spawn(["proxy", "--connect", f"127.0.0.1:{F}", "--port", PROXY, "--memory", "40MiB"], "proxy.log"))
time.sleep(1)
c(*plan)
C(PROXY)(*small)
slow = C(PROXY)
slow.s.sendall(enc("OBJ.GET", 1) * 26)
time.sleep(1)
end = time.time() + 14
others = collections.Counter()
got = []


def trickle():
    c = C(PROXY)
    time.sleep(random.random() * 0.2)
    while time.time() < end:
        r = c(*small)
        others[r[:30] if isinstance(r, Err) else "ok"] += 1
        time.sleep(random.random() * 0.03)


ts = [threading.Thread(target=trickle) for _ in range(0 if E("CONTROL") else int(E("N", 4)))]
[t.start() for t in ts]
time.sleep(1)
while time.time() < end - 3:
    r, ms = timed(C(PROXY), *plan)
    got.append((r[:10] if isinstance(r, Err) else "ok", round(ms)))
    time.sleep(0.5)
[t.join() for t in ts]
print(mem(p.pid), p.log()[-300:])
verdict(any(r != "ok" for r, _ in got), f"the widest plan: {got}; the others: {dict(others)}")
