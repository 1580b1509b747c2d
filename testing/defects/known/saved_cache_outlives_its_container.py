"""A follower in a container saves its cache in a folder of the host, and nothing ever deletes it.

Promise: deleted data leaves the disks within a stated time.

Trigger: the follower has its own namespace of processes, which ends with it, and so does its sweeper. The
object is then purged, and the files are dated ten days back. With CONTROL=1 the follower runs on the
host."""

import atexit
import os
import signal
import subprocess
import time
from pathlib import Path

from harness import BIN, PORT, verdict
from nodes import SMALL, node, run, saved, until

PERSON = b"the-private-data-of-a-person"
nodes = ("--leader", f"a=127.0.0.1:{PORT + 20}", "--follower", f"a=127.0.0.1:{PORT}")
run("init", *nodes, "--survive", "nothing", "--insecure", "--shards", 1)
os.mkdir("host")
node("a-leader-1", "cluster.toml")
container = [] if os.environ.get("CONTROL") else ["unshare", "--pid", "--kill-child"]
serve = [
    "serve",
    "--cluster",
    "cluster.toml",
    "--node",
    "a-follower-1",
    "--data",
    "follower",
    *map(str, SMALL),
]
runtime = subprocess.Popen([*container, BIN, *serve, "--saved-cache", "host"], start_new_session=True)
atexit.register(runtime.kill)
run("bootstrap", "--cluster", "cluster.toml")
saved(PORT, "OBJ.PUT", 1, "user", PERSON)
for _ in range(3):
    saved(PORT, "OBJ.GET", 1)
os.killpg(runtime.pid, signal.SIGTERM)
runtime.wait(30)


def copies():
    return [file for file in Path("host").rglob("*") if file.is_file() and PERSON in file.read_bytes()]


files = until("the cache is saved", copies, 1)
node("a-follower-1", "cluster.toml", "--saved-cache", "none")
saved(PORT, "OBJ.PURGE", 1)
for file in files:
    os.utime(file, (time.time() - 10 * 86400,) * 2)
# A sweeper looks every five seconds.
time.sleep(12)
verdict(copies(), f"{len(copies())} files of ten days ago have the purged object's data")
