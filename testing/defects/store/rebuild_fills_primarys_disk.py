"""A slow rebuild of one replica lets the Raft log fill the other voters' disks, far beyond --raft-log-size,
so that they refuse writes.

Three regions, whose leaders have disks of DISK MiB, with a graph of 40 MiB that never grows. c's leader loses
its disk, and is rebuilt at --snapshot-rate 512KiB, while clients overwrite objects at MIBS MiB/s. CONTROL=1
leaves c's leader down instead."""

import collections
import os
import random
import re
import shutil
import subprocess
import time

from common import ids_on, pipeline
from harness import PORT, C, Err, enc, kill, verdict
from nodes import healthy, node, run

E = os.environ.get
DISK, MIBS, SECS = int(E("DISK", 400)), int(E("MIBS", 5)), int(E("SECS", 110))
os.environ["LIANA_SAVED_CACHE"] = "none"
PORTS = {"a": PORT, "b": PORT + 10, "c": PORT + 20}
run(
    "init",
    *[
        w
        for r, p in PORTS.items()
        for w in ("--follower", f"{r}=127.0.0.1:{p}", "--leader", f"{r}=127.0.0.1:{p + 5}")
    ],
    "--insecure",
    "--shards",
    3,
)
for r in "ab":
    os.mkdir(f"{r}-leader-1")
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK}m", "disk", f"{r}-leader-1"], check=True)


def leader(r):
    return node(f"{r}-leader-1", "cluster.toml", "--snapshot-rate", "512KiB", "--feed-size", "1MiB")


leaders = {r: leader(r) for r in PORTS}
[node(f"{r}-follower-1", "cluster.toml") for r in PORTS]
run("bootstrap", "--cluster", "cluster.toml")
healthy(PORT)
c = C()
ids = ids_on(c, lambda _, home, __: home == b"a", 2560)
c.many((enc("OBJ.PUT", i, "t", os.urandom(16384)) for i in ids), 64)
kill(leaders["c"])
shutil.rmtree("c-leader-1")
if not E("CONTROL"):
    leaders["c"] = leader("c")
began, got, peak, bad_seconds = time.time(), collections.Counter(), 0, set()
while (t := time.time()) < began + SECS:
    for r in pipeline(
        c, [("OBJ.PUT", i, "t", os.urandom(16384)) for i in random.sample(ids[:200], MIBS * 8)]
    ):
        got[r[:110] if isinstance(r, Err) else "ok"] += 1
        bad_seconds |= {int(t - began)} if isinstance(r, Err) else set()
    peak = max(peak, shutil.disk_usage("a-leader-1").used >> 20)
    time.sleep(max(0, t + 1 / 8 - time.time()))
said = [
    line[:130]
    for r in "ab"
    for line in leaders[r].log().splitlines()
    if re.search("disk failed|ordered a snap", line)
]
print(*said, sep="\n")
failed = [r for r in "ab" if "the disk failed" in leaders[r].log()]
verdict(
    failed or any("disk" in r for r in got),
    f"a's disk held up to {peak} of {DISK} MiB; disks that failed: {failed}; writes: {dict(got)}, "
    f"refused in seconds {sorted(bad_seconds)}; "
    f"snapshots installed: {leaders['c'].log().count('installed a snapshot')}",
)
