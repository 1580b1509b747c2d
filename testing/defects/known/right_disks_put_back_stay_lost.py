"""A shard stays lost although the right disks have been put back, and nothing is missing.

Promise 9: "If the missing disks are put back first, so that nothing is lost after all, the shard serves
again by itself."

Trigger: a cluster from `liana init` with keys, four regions with one leader each, so each shard has
three voters and one learner. Three leaders are started on old copies of their disks by mistake, and the
shards whose voters they are refuse, rightly. The operator does as the runbook says ("If you can put the
right disks back, do that first"). Those shards stay lost, also after a restart of every node. CONTROL=1
starts the three on empty disks instead, after which the shards do serve again.

Cause: the learner, whose disk was never touched, has seen writes that the old voters lack, and saves
`inventory.diverged` (core/store/src/replica/recovery/loss.rs). It passes that on to the right disks
when they return (`status.diverged && same history`), with no look at whether they have those writes.
Only a recovery clears it.
"""

import atexit
import collections
import os
import re
import shutil
import subprocess
import tempfile
import time

from harness import CA, PORT, TMP, enc, liana, login, verdict
from nodes import connect, data, healthy, node, run, stop, until

os.environ["LIANA_PROOF"] = tempfile.mkdtemp(dir="/dev/shm")
atexit.register(shutil.rmtree, os.environ["LIANA_PROOF"], True)
os.environ["LIANA_SAVED_CACHE"] = "none"
REGIONS, IDS, processes = "abcd", range(1, 201), {}
flags = []
for at, region in enumerate(REGIONS):
    flags += ["--follower", f"{region}=127.0.0.1:{PORT + 40 * at}"]
    flags += ["--leader", f"{region}=127.0.0.1:{PORT + 40 * at + 10}"]
out = run("init", *flags, "--shards", 8, "--cluster", f"{TMP}/c.toml")
PASSWORD = re.findall(r"\b[0-9a-f]{40}\b", out)[2]
os.environ.update(LIANA_CA=CA, LIANA_PASSWORD=PASSWORD)
LEADERS, FOLLOWERS = ([f"{it}-{role}-1" for it in REGIONS] for role in ("leader", "follower"))
THREE = LEADERS[:3]


def start(names):
    processes.update({name: node(name, "c.toml", "--keys", "c.keys") for name in names})


def end(names):
    for name in names:
        stop(processes[name])


def write(value):
    login(PASSWORD).many(enc("OBJ.PUT", id, "t", value) for id in IDS)
    time.sleep(2)


def look():
    client = until("the follower listens", lambda: login(PASSWORD))
    client.s.sendall(b"".join(enc("OBJ.GET", id) for id in IDS))
    return dict(collections.Counter(data(client.read()) for _ in IDS))


start(LEADERS + FOLLOWERS)
run("bootstrap", "--cluster", "c.toml")
healthy(PORT)
write("old")
end(THREE)
for name in THREE:
    subprocess.run(["cp", "-a", "--sparse=always", name, name + ".old"], check=True)
start(THREE)
healthy(PORT)
write("new")
end(THREE)
for name in THREE:
    os.rename(name, name + ".right")
    if not os.environ.get("CONTROL"):
        os.rename(name + ".old", name)
start(THREE)
until("the loss is reported", lambda: "lost, because" in liana("status", *connect(PORT))[1], every=0.5)
time.sleep(3)
end(THREE)
for name in THREE:
    shutil.rmtree(name)
    os.rename(name + ".right", name)
start(THREE)
time.sleep(30)
seen = look()
verdict(seen != {"new": len(IDS)}, f"30 s after every right disk is back, reads give {seen}")
