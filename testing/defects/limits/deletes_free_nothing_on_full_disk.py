"""On a nearly full disk of 8 GiB, deletes free no space. The leader instead fills the disk again and again,
and refuses deletes.

Promise (docs/reference/promises.md): "When the disks fill up, a shard refuses new data while it can still
take deletes and backups, and resumes by itself once there is room." The runbook: "Delete data ... The
leader compacts its store at once, and frees the space as it goes."

Trigger: a standalone server has a file system of 8 GiB to itself, with the default flags and the write
buffers of any machine with 12 GiB. Objects are written until it refuses them, and a quarter of them are
then deleted, which is over twice what the log asks for. With CONTROL=1 the file system has 7.9 GiB, which
counts as small. The file system is a tmpfs, so this needs root and 11 GiB of memory.

Cause: `DiskUsage::headroom` keeps 512 MiB and a quarter of the store free, and at most a quarter of the
disk. But `tuning.rs` lets level 0 and the next level each hold 24 write buffers, which is 3 GiB. Level 0
spans all keys, so the first slice of a full compaction must write both levels anew before it frees
anything. It runs out of space, is discarded, and begins again at once. Whenever the write-ahead log or a
flush meets the full disk, the store is reopened read-only.
"""

import atexit
import collections
import http
import random
import subprocess
import time

from harness import PORT, C, Err, enc, kill, os, ready, spawn, verdict
from nodes import ask, until

SIZE_MIB, OBJECT = 8090 if os.environ.get("CONTROL") else 8192, 16000
os.mkdir("disk")
subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={SIZE_MIB}m", "disk", "disk"], check=True)
flags = ["--port", PORT, "--http-port", PORT + 1, "--proof", "none", "--memory", "6GiB"]
server = ready(spawn(["serve", "--data", "disk/data", *flags], "log"))
atexit.register(lambda: (kill(server), subprocess.run(["umount", "disk"])))
assert server.ok, server.log()


def graph_mib():
    h = http.client.HTTPConnection("127.0.0.1", PORT + 1, timeout=10)
    h.request("GET", "/metrics")
    values = dict(
        line.rsplit(" ", 1)
        for line in h.getresponse().read().decode().splitlines()
        if line.startswith("liana_")
    )

    def value(name):
        return next(float(v) for k, v in values.items() if k.startswith(name))

    return int(value("liana_store_bytes") - value("liana_feed_table_bytes")) >> 20


def send(commands):
    c.s.sendall(b"".join(commands))
    return [c.read() for _ in commands]


c, count, noise = C(), 0, os.urandom(1 << 24)
began = accepted = time.time()
while time.time() < accepted + 10:
    assert time.time() < began + 200, "set-up: the disk did not fill"
    starts = [random.randrange(len(noise) - OBJECT) for _ in range(100)]
    replies = send(
        [enc("OBJ.PUT", count + n + 1, "t", noise[at : at + OBJECT]) for n, at in enumerate(starts)]
    )
    if any(isinstance(reply, Err) for reply in replies):
        time.sleep(0.3)
    else:
        count, accepted = count + 100, time.time()
    time.sleep(max(0, began + count * OBJECT / (50 << 20) - time.time()))
before, failures_before = graph_mib(), server.log().count("the disk failed: IO error")
print(
    f"{count * OBJECT >> 20} MiB were accepted;",
    [line for line in server.log().splitlines() if "nearly full" in line][-1][28:],
)

ids = random.sample(range(1, count), count // 4 + 2000)
c.many((enc("OBJ.DEL", i) for i in ids[2000:]), 500)
deletes, puts, end = collections.Counter(), collections.Counter(), time.time() + 90
while time.time() < end:
    for outcomes, command in ((deletes, ("OBJ.DEL", ids[deletes.total()])), (puts, ("OBJ.PUT", 1, "t", "x"))):
        reply = ask(PORT, *command)
        outcomes[reply.split()[0] if isinstance(reply, Err) else "done"] += 1
    time.sleep(0.1)
after = until("the metrics are there", graph_mib)
deleted, stops = count // 4 * OBJECT >> 20, server.log().count("the disk failed: IO error") - failures_before
verdict(
    before - after < deleted / 2,
    f"90 s after {deleted} MiB were deleted, the graph has gone from {before} to {after} MiB; "
    f"the disk was completely full {stops} times; deletes meanwhile: {dict(deletes)}; puts: {dict(puts)}",
)
