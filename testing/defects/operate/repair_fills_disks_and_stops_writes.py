"""One of four leaders dies. The cluster goes on taking writes, until the automatic repair copies its replicas
to leaders that have no room for them. Their disks are then nearly full, and writes are refused until an
operator acts.

Promises: P6-c (writes resume after the loss of a node); P10 (replicas are rebuilt if a leader has room).

Trigger: disks of 250 MiB that are 64% full. CONTROL=1 has the same death with no repair. It mounts a tmpfs
for each leader, so it needs root and a mount namespace of its own.
"""

import atexit
import os
import subprocess
import time

from by_hand import Cluster
from harness import PORT, TMP, C, Err, enc, liana, verdict
from nodes import connect, healthy, run

for name in (f"a-leader-{number}" for number in (1, 2, 3, 4)):
    os.mkdir(name)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=250m", "tmpfs", name], check=True)
    atexit.register(subprocess.run, ["umount", "-l", f"{TMP}/{name}"])
cluster = Cluster({"a": 4}, "--shards", 24, "--survive", "node")
client = C()
for first in range(0, 5300, 50):
    client.many(enc("OBJ.PUT", i, "t", os.urandom(20_000)) for i in range(first, first + 50))
    time.sleep(0.15)
time.sleep(75)  # The controller samples the shards' sizes once a minute.
healthy(PORT, 60)
run("reconfigure", "repair-after", "1h" if os.environ.get("CONTROL") else "15s", *connect(PORT))
cluster.kill("a-leader-4")
for _ in range(5):
    time.sleep(10)
    client.s.sendall(b"".join(enc("OBJ.PUT", 10**6 + i, "t", "x") for i in range(100)))
    refused = sum(isinstance(client.read(), Err) for _ in range(100))
print(liana("status", *connect(PORT))[1][-700:])
verdict(refused, f"{refused} of 100 writes are refused")
