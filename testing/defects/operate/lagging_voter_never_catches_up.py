"""A voter misses more of one large shard's log than is kept. Its snapshot fits on the disk, even beside the
reserve, but is given up at every attempt, so the shard keeps two current voters for good.

Trigger: disks of 400 MiB, 52% full, with two shards. CONTROL=1 has disks of 500 MiB.

Cause: the receiver keeps a sixteenth of the disk, and room for the chunks on their way.
"""

import atexit
import os
import subprocess
import time

import nodes
from by_hand import Cluster
from harness import PORT, TMP, C, enc, liana, verdict
from nodes import connect


def write(ids):
    C().many(enc("OBJ.PUT", i, "t", os.urandom(20_000)) for i in ids)


def has_caught_up():
    return " 0 under-rep" in liana("status", *connect(PORT))[1]


os.environ["LIANA_FEED_SIZE"] = "0"
nodes.SMALL += ("--raft-log-size", "8MiB")
for name in (f"a-leader-{number}" for number in (1, 2, 3)):
    os.mkdir(name)
    size = 500 if os.environ.get("CONTROL") else 400
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}m", "tmpfs", name], check=True)
    atexit.register(subprocess.run, ["umount", "-l", f"{TMP}/{name}"])
cluster = Cluster({"a": 3}, "--shards", 2, "--survive", "node")
for first in range(1, 10_700, 50):
    write(range(first, first + 50))
    time.sleep(0.04)
client = C()
of_first_shard = [i for i in range(1, 200) if client("LOCATE", i)[0] == 0][:50]
time.sleep(3)
cluster.kill("a-leader-3")
time.sleep(5)
for _ in range(20):
    write(of_first_shard)
    time.sleep(0.1)
time.sleep(5)
cluster.start("a-leader-3")
began = time.time()
while not (is_done := has_caught_up()) and time.time() < began + 64:
    time.sleep(2)
verdict(not is_done, f"caught up within 64 s: {is_done}")
