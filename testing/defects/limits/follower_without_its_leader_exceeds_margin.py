"""A follower whose region's leader is down exceeds its margin under ordinary writes, with the usual number
of shards.

Promise: a follower stays within --memory plus 100 MiB under ordinary traffic, even in overload
(docs/operate/memory.md).

Trigger: three regions with 255 shards. A follower's cache is full, its region's leader is killed, and the
other regions add links of 400 bytes. The follower itself has one client, which reads 100 objects a
second. CONTROL=1 leaves the leader running.

Cause, by reading: it keeps the changes that its local replica lacks, at 256 KiB and an index for EACH
shard. The manual lists that bound, but for 255 shards it is more than the whole margin.
"""

import json
import random
import threading
import time

from bulk_writers import write_all
from harness import PORT, C, enc, fault, mem, os, pid, ready, spawn, verdict
from nodes import saved

MEMORY, FOLLOWER = 64, PORT + 2
json.dump([[0, 20, 20], [20, 0, 20], [20, 20, 0]], open("rtt.json", "w"))
flags = [
    "--regions",
    "a,b,c",
    "--rtt",
    "rtt.json",
    "--shards",
    255,
    "--followers",
    1,
    "--threads",
    1,
    "--leader-memory",
    "256MiB",
]
assert ready(
    spawn(["dev", "--dir", "dev", "--port", PORT, *flags, "--follower-memory", f"{MEMORY}MiB"], "dev.log")
).ok
saved(PORT, "LINK.DEFINE", "comments")
write_all([PORT, PORT + 1], lambda i: enc("OBJ.PUT", i, "t", "x" * 1000), 100_000)
C(FOLLOWER).many((enc("OBJ.GET", i) for i in range(100_000)), batch=200)
full = mem(pid("c-follower-1"))
if not os.environ.get("CONTROL"):
    assert fault("kill", "c-leader-1")[0] == 0
time.sleep(3)


def read():
    c = C(FOLLOWER)
    while not done.is_set():
        c("OBJ.GET", random.randrange(100_000))
        time.sleep(0.01)


done, reader = threading.Event(), threading.Thread(target=read, daemon=True)
reader.start()
write_all(
    [PORT, PORT + 1],
    lambda i: enc("LINK.ADD", i * 7919 % 100_003, "comments", i % 5, "DATA", "x" * 400),
    600_000,
)
done.set()
reader.join(10)
peak = mem(pid("c-follower-1"))
verdict(
    peak > MEMORY + 100,
    f"the follower, with --memory {MEMORY} MiB, had peaked at {full} MiB with a full cache, and then at "
    f"{peak} MiB",
)
