"""With no fault, contended isolated blocks that are pipelined through a proxy end in `UNKNOWN`.

The contract: "A block that cannot get its turn in time is `UNAVAILABLE`", and a healthy cluster with spare
capacity gives no `UNKNOWN` (G31).

Trigger: in the default five regions, 15 clients each send three isolated blocks together to their region's
proxy, each on three of eight objects. CONTROL=1 sends them to the followers.
"""

import collections
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import C, Err, enc, ready, spawn, verdict
from regions import PROXY, start_world

DEPTH, SECONDS = 3, 30
ports = list(start_world().values())
if not os.environ.get("CONTROL"):
    for number, follower in enumerate(ports):
        ports[number] = PROXY + 10 * number
        words = ["proxy", "--connect", f"127.0.0.1:{follower}", "--port", ports[number]]
        proxy = ready(spawn(words, f"proxy{number}.log"))
        assert proxy.ok, proxy.log()
end = time.time() + SECONDS


def block():
    puts = [enc("OBJ.PUT", id, "t", "x", "ISOLATED") for id in random.sample(range(1, 9), 3)]
    return enc("MULTI") + b"".join(puts) + enc("EXEC")


def client(port):
    c, outcomes = C(port), collections.Counter()
    while time.time() < end:
        c.s.sendall(b"".join(block() for _ in range(DEPTH)))
        for _ in range(DEPTH):
            reply = [c.read() for _ in range(5)][-1]
            outcomes[reply.split()[0] if isinstance(reply, Err) else "ok"] += 1
    return outcomes


with ThreadPoolExecutor(15) as pool:
    outcomes = sum(pool.map(client, ports * 3), collections.Counter())
assert outcomes["ok"], outcomes
verdict(outcomes["UNKNOWN"], f"isolated blocks, {DEPTH} at a time, with no fault: {dict(outcomes)}")
