"""One legal `ATOMIC` plan with a large reply stops a proxy's thread for many seconds, and all of its other
clients with it.

Promise: every command gets its answer within 5 s (docs/reference/promises.md), and `UNAVAILABLE` means
that nodes cannot be reached. Both hold through the proxy (docs/use/proxy.md).

Trigger: no fault and no load. One client reads 1,000 lists of LINKS links (1,400: a reply of 42 MB) in
one plan with `ATOMIC`. A follower answers it in under a second. Another client reads one cached object.
The time grows with the square of the size: 0.1 s for 3 MB, 0.6 s for 10 MB, 7 s for 32 MB. From that size
on, the plan mostly ends in `UNAVAILABLE`. CONTROL=1 leaves out `ATOMIC`, so that the proxy gets the same
links in 1,000 replies.

Cause: the whole reply comes as one value on the shared link. `Link::take_reply`
(tools/proxy/src/upstream/link.rs) keeps no state, and so parses it from its start after each 64 KiB, and
`serve_link` (worker/mod.rs) hardly yields meanwhile.
"""

import multiprocessing as mp
import re
import socket
import time

from doors import CONTROL, PROXY, proxy
from harness import PORT, C, enc, os, ready, spawn, timed, verdict
from nodes import saved

LINKS = int(os.environ.get("LINKS", 1400))
assert ready(spawn(["serve", "--data", "data", "--port", PORT, "--memory", "1GiB"], "serve.log")).ok
saved(PORT, "LINK.DEFINE", "follows")
saved(PORT, "LINK.DEFINE", "posts")
c, ids = C(), range(1000, 2000)
c.many(enc("LINK.ADD", 1, "follows", i) for i in ids)


def posts(numbers):
    return [w for n in numbers for w in (n, 10**12 + n, "")]


c.many(
    (enc("LINK.REPLACE", i, "posts", min(LINKS, 1000), *posts(range(min(LINKS, 1000)))) for i in ids),
    batch=20,
)
c.many((enc("LINK.ADD", i, "posts", n, "TIME", n) for i in ids for n in range(1000, LINKS)), batch=5000)
saved(PORT, "OBJ.PUT", 7, "t", "x")
proxy(PORT)


def watch(port, done, results):
    conn, worst = C(port, timeout=120), 0
    while not done.is_set():
        worst = max(worst, timed(conn, "OBJ.GET", 7)[1])
        time.sleep(0.005)
    results.put(worst / 1000)


for port in PORT, PROXY:
    done, results = mp.Event(), mp.Queue()
    watcher = mp.Process(target=watch, args=(port, done, results))
    watcher.start()
    time.sleep(0.3)
    s, chunks, began = socket.create_connection(("127.0.0.1", port), 120), [], time.time()
    plan = ("PLAN", "QUIET", "RANGE", 1, "follows", 0, 1000, "RANGE", "@1", "posts", 0, LINKS)
    s.sendall(enc(*plan, *(() if CONTROL else ("ATOMIC",))) + enc("ECHO", "the-end"))
    while not b"".join(chunks[-2:]).endswith(b"the-end\r\n"):
        chunks.append(s.recv(1 << 20))
        assert chunks[-1], "set-up: the connection was closed"
    took = time.time() - began
    time.sleep(0.3)
    done.set()
    worst = results.get()
    watcher.join()
    text = f"the plan took {took:.1f} s for {sum(map(len, chunks))} bytes; another's hit {worst:.2f} s"
    refusal = re.search(rb"(?:^|\r\n)-([A-Z]+ [^\r]*)", b"".join(chunks))
    text += f"; the plan got {refusal[1].decode()}" if refusal else ""
    print("follower:" if port == PORT else "proxy:", text, flush=True)
    is_wrong = refusal or max(took, worst) > 5
    assert port == PROXY or not is_wrong, "set-up: the follower itself fails"
verdict(is_wrong, "through the proxy, " + text)
