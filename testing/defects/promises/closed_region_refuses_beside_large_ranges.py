"""Region c is cut off during a bulk load. One client reads a range of 18 MB twice a second, and another
reads small objects. The load leaves all of them alone."""

import collections
import random
import threading
import time

from cluster import must, ports, start
from harness import PORT, TMP, C, Err, enc, kill, spawn, verdict

start("--shards", 4, rtt=100)
port = ports("c-follower-1")[0]
far = C(port)
assert C()("LINK.DEFINE", "t") == "OK"
C().many((enc("LINK.ADD", 1, "t", id2, "DATA", b"x" * 30_000) for id2 in range(600)), 100)
with open(f"{TMP}/links.csv", "w") as file:
    file.write("id1,id2\n" + "".join(f"{id1},1\n" for id1 in range(1000, 1016)))
assert far("LINK.COUNT", 1, "t", "FRESH")[1] == 600
load = spawn(["import", "--bulk", "--links", "t", file.name, "--connect", f"127.0.0.1:{PORT}"], "load.log")
while not isinstance(far("OBJ.GET", random.getrandbits(40)), Err):
    assert load.poll() is None, load.log()
time.sleep(0.2)
kill(load)
must("isolate", "c")
time.sleep(6)
small, large = collections.Counter(), collections.Counter()


def kind(reply):
    return reply.split()[0] if isinstance(reply, Err) else "answered"


def read_objects():
    client = C(port)
    while large.total() < 30:
        client.s.sendall(b"".join(enc("OBJ.GET", random.getrandbits(40)) for _ in range(10)))
        small.update(kind(client.read()) for _ in range(10))


other = threading.Thread(target=read_objects)
other.start()
for _ in range(30):
    large.update([kind(far("LINK.RANGE", 1, "t", 0, 600))])
    time.sleep(0.5)
other.join()
verdict("UNAVAILABLE" in small + large, f"the ranges: {dict(large)}; the other client: {dict(small)}")
