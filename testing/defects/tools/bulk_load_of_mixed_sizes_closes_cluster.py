"""A bulk load of small documents with a few large ones among them passes the check for room, fills the
disk, and keeps the server closed for good: no read, delete or backup of the earlier data works, nor `--end-
bulk`, nor a restart.

Promise (CHANGELOG: "A bulk import or a restore whose tables would not fit on a leader's disk is abandoned
before it closes the cluster"). Cause: the estimate sampled a chunk by the number of records and scaled by
their bytes. The large record that has nearly all of a chunk's bytes is rarely in the sample, so it gets the
compression ratio of its small neighbours.

Trigger: one object in 40 is 500 KB of base64, the others are 900 bytes of JSON that compress well; a disk
of 400 MiB. CONTROL=1 has the same large objects on the same disk, without the small ones, and is abandoned
cleanly. It mounts a tmpfs, so it needs root and a mount namespace of its own.
"""

import atexit
import base64
import json
import os
import random
import shutil
import subprocess
import time

from harness import PORT, TMP, kill, liana, serve, spawn, verdict
from nodes import ask, connect, put, tally, until

rng, control = random.Random(1), os.environ.get("CONTROL")
os.mkdir("disk")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", "disk"], check=True)
atexit.register(subprocess.run, ["umount", "-l", f"{TMP}/disk"])
server = serve(f"{TMP}/disk/data", "--threads", 2)
put(PORT, range(100), "old")
with open("rows.jsonl", "w") as file:
    for i in range(int(os.environ.get("N", 420)) * 40):
        if i % 40 == 0:
            file.write(
                json.dumps({"id": 1000 + i, "data": base64.b64encode(rng.randbytes(375_000)).decode()}) + "\n"
            )
        elif not control:
            file.write(json.dumps({"id": 1000 + i, "data": json.dumps({"days": [0] * 300, "n": i})}) + "\n")
load = spawn(["import", "--bulk", "--objects", "doc", "rows.jsonl", *connect(PORT)], "import.log")
until("the import ends or ingests", lambda: load.poll() is not None or "Ingesting" in load.log(), 200)
end = time.time() + 60
while load.poll() is None and time.time() < end:
    time.sleep(0.5)
print("import:", load.poll(), load.log()[-400:], f"{shutil.disk_usage('disk').used >> 20} MiB are used")
if load.poll() != 0 and tally(PORT, range(100)) != {"old": 100}:
    kill(load)
    print(liana("status", *connect(PORT))[1][-600:])
    server.terminate(), server.wait()
    server = serve(f"{TMP}/disk/data", "--threads", 2)
    ender = spawn(["import", "--end-bulk", *connect(PORT)], "end.log")
    time.sleep(45)
    print("--end-bulk after a restart:", ender.poll(), ender.log()[-300:])
    kill(ender)
reads, delete = tally(PORT, range(100)), ask(PORT, "OBJ.DEL", 1)
verdict(reads != {"old": 100}, f"the reads of earlier objects give {reads}, and a delete {str(delete)[:120]}")
