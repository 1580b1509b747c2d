"""One block of adds with `KEEP` on a long list stalls the other writes of its worker.

A list has 300,000 links. One client sends five blocks of 1,000 adds with `KEEP 500`, each of which deletes
16,000 links in one step. Another writes an object meanwhile. CONTROL=1 leaves `KEEP` out.
"""

import threading
import time

from harness import PORT, TMP, C, Err, enc, os, ready, spawn, verdict

server = ready(spawn(["serve", "--data", f"{TMP}/data", "--port", PORT, "--threads", 1], "serve.log"))
assert server.ok, server.log()
c = C()
assert c("LINK.DEFINE", "inbox") == "OK"
c.many(enc("LINK.ADD", 1, "inbox", id2) for id2 in range(1, 300_000))
keep, done = () if os.environ.get("CONTROL") else ("KEEP", 500), threading.Event()
waits: list[float] = []


def bystander() -> None:
    client = C()
    while not done.is_set():
        began = time.time()
        client("OBJ.PUT", 2, "note", "x")
        waits.append(time.time() - began)


thread = threading.Thread(target=bystander)
thread.start()
for block in range(5):
    adds = (enc("LINK.ADD", 1, "inbox", 10**6 + 1000 * block + n, *keep) for n in range(1000))
    c.s.sendall(enc("MULTI") + b"".join(adds) + enc("EXEC"))
    assert not isinstance([c.read() for _ in range(1002)][-1], Err)
done.set()
thread.join()
stall = sorted(waits)[-3]
verdict(stall > 0.1, f"beside five blocks, three of another client's writes took {stall:.2f} s or more")
