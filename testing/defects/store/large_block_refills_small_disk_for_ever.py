"""One legal block, on a small disk that is not yet nearly full, stops the writes and deletes of all shards
until the disk is enlarged.

The fault model's "With full disks": a shard "refuses new data ... and still takes deletes". No other program
takes any space after the block is sent. A block of retypes is admitted by its own few bytes. Applying it
needs its feed, the spill file, the table, and the same rows again in the write-ahead log and in a flush:
several times the 128 MiB that it moves, where `DiskUsage::headroom` keeps a quarter of a small disk. The
entry is committed, so after each ENOSPC the scratch files go, "the disk works again", and the leader applies
it again. On a disk of 2 GiB (DISK=2048 FREE=300) that ended after about 20 s. It needs root, a loop device
and a mount namespace. CONTROL=1 sends the same retypes in blocks of 20."""

import atexit
import os
import subprocess
import threading
import time

from common import block, codes, ids_on, ok
from harness import PORT, TMP, C, Err, enc, kill, ready, spawn, verdict

DISK, FREE, STEP = (
    int(os.environ.get("DISK", 1024)),
    int(os.environ.get("FREE", 150)),
    20 if os.environ.get("CONTROL") else 1000,
)
os.environ["LIANA_SAVED_CACHE"] = "none"


def sh(*words):
    return subprocess.run(list(map(str, words)), check=True)


open(f"{TMP}/image", "wb").truncate(DISK << 20), os.mkdir(disk := f"{TMP}/disk")
sh("mkfs.ext4", "-q", "-m", 0, f"{TMP}/image"), sh("mount", "-o", "loop,discard", f"{TMP}/image", disk)
server = ready(
    spawn(
        ["serve", "--data", f"{disk}/data", "--port", PORT, "--threads", 2, "--memory", "512MiB"], "serve.log"
    )
)
atexit.register(lambda: (kill(server), subprocess.run(["umount", disk])))
c = C()
[ok(c, "LINK.DEFINE", kind, "INVERSE", kind + "_by") for kind in ("draft", "sent")]
own = c("LOCATE", 1)[0]
ids, others = (
    ids_on(c, lambda shard, *_: shard == own, 1000, 10),
    ids_on(c, lambda shard, *_: shard != own, 200, 10**6),
)
c.many((enc("LINK.ADD", 1, "draft", n, "DATA", os.urandom(65536)) for n in ids), 10)
c.many(enc("OBJ.PUT", i, "t", "x") for i in others)
time.sleep(5)
sh("fallocate", "-l", f"{(os.statvfs(disk).f_bavail * 4096 >> 20) - FREE}M", f"{disk}/other")
time.sleep(2)
assert not isinstance(reply := c("OBJ.PUT", 5, "t", "x"), Err), (
    f"set-up: the disk is nearly full already: {reply}"
)
moved = codes(
    block(c, [("LINK.RETYPE", 1, "draft", n, "sent") for n in ids[at : at + STEP]])
    for at in range(0, 1000, STEP)
)
time.sleep(40)


def failures():
    return server.log().count("the disk failed")


before, replies = failures(), []
deleters = [
    threading.Timer(n / 5, lambda i: replies.append(C()("OBJ.DEL", i)), [i])
    for n, i in enumerate(others[:100])
]
[t.start() for t in deleters], [t.join() for t in deleters]
again = failures() - before
verdict(
    again and codes(replies).get("ok", 0) < 90,
    f"the blocks: {moved}; 40 to 60 s later, deletes on other shards: {codes(replies)}; "
    f"the disk failed {again} more times, {failures()} in all",
)
