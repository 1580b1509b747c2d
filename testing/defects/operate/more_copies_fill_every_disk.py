"""`liana reconfigure copies 2` begins although the copies cannot fit, and the snapshots then fill every
leader's disk to the last byte. The cluster takes no deletes and no backup, and `copies 1` cannot take the
change back.

Promises: "Every promise holds while ... copies change"; "When the disks fill up, a shard refuses new data
while it can still take deletes and backups" (RE-22).

Trigger: three regions of two leaders, whose disks of 200 MiB are a little over half full. CONTROL=1 has
disks of 600 MiB. It mounts a tmpfs for each, so it needs root and a mount namespace of its own.
"""

import atexit
import contextlib
import os
import subprocess
import time

from by_hand import Cluster
from harness import PORT, TMP, C, Err, enc, liana, verdict
from nodes import connect, healthy

OBJECTS = 10_200
os.environ["LIANA_FEED_SIZE"] = "0"
for name in (f"{region}-leader-{number}" for region in "abc" for number in (1, 2)):
    os.mkdir(name)
    size = 600 if os.environ.get("CONTROL") else 200
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}m", "tmpfs", name], check=True)
    atexit.register(subprocess.run, ["umount", "-l", f"{TMP}/{name}"])
Cluster({"a": 2, "b": 2, "c": 2}, "--shards", 24)
client = C()
for first in range(0, OBJECTS, 100):
    client.many(enc("OBJ.PUT", i, "t", os.urandom(20_000)) for i in range(first, first + 100))
    time.sleep(0.1)
time.sleep(5)
healthy(PORT, 60)


def exit_code(*words, timeout):
    with contextlib.suppress(subprocess.TimeoutExpired):
        return liana(*words, *connect(PORT), timeout=timeout)[0]


def refused_deletes(first):
    client = C()
    client.s.sendall(b"".join(enc("OBJ.DEL", i) for i in range(first, first + 100)))
    return sum(isinstance(client.read(), Err) for _ in range(100))


exit_code("reconfigure", "copies", 2, timeout=60)
print(liana("status", *connect(PORT))[1][-700:])
refused = refused_deletes(0)
backup = exit_code("backup", "backup", timeout=40)
back = exit_code("reconfigure", "copies", 1, timeout=60)
time.sleep(20)
refused += refused_deletes(100)
verdict(
    refused or backup != 0 or back != 0,
    f"{refused} of 200 deletes are refused; the backup exits with {backup}, and `copies 1` with {back}",
)
