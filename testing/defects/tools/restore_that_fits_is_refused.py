"""A restore is refused for lack of room on a disk that would hold the graph many times over, and no flag
overrides that.

Promise (commands.md: "Restore fills an empty cluster of any size"). Cause: the estimate sampled a chunk by
the number of records and scaled by their bytes. A sample of bare links takes several times its weight, and
that factor is applied to the large objects in the chunk.

Trigger: 1,000 documents of 250 KB of JSON, each with 200 bare links. They were written to, and backed up
from, a server with a disk of the same 600 MiB. CONTROL=1 restores with the previous release's command
(LIANA_PREVIOUS), which makes no estimate, into the same new server. It mounts a tmpfs, so it needs root and
a mount namespace of its own.
"""

import atexit
import json
import os
import random
import shutil
import subprocess
import time

from harness import BIN, PORT, TMP, C, enc, kill, serve, verdict
from nodes import connect, run, saved

rng, N = random.Random(1), int(os.environ.get("N", 1000))
os.mkdir("disk")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m", "tmpfs", "disk"], check=True)
atexit.register(subprocess.run, ["umount", "-l", f"{TMP}/disk"])
server = serve(f"{TMP}/disk/data", "--threads", 2)
saved(PORT, "LINK.DEFINE", "readers")


def document():
    return json.dumps(
        [
            {"kind": "paragraph", "style": "normal", "language": "en", "n": rng.randrange(100)}
            for _ in range(3600)
        ]
    )


C().many((enc("OBJ.PUT", 1000 + i, "doc", document()) for i in range(N)), 10)
C().many(
    enc("LINK.ADD", 1000 + i, "readers", rng.getrandbits(40), "TIME", rng.getrandbits(40))
    for i in range(N)
    for _ in range(200)
)
print(run("backup", "backup", *connect(PORT)).splitlines()[0])
kill(server)
shutil.rmtree("disk/data")
server = serve(f"{TMP}/disk/data", "--threads", 2, "--proof", "none")
program = os.environ["LIANA_PREVIOUS"] if os.environ.get("CONTROL") else BIN
done = subprocess.run([program, "restore", "backup", *connect(PORT)], capture_output=True, text=True)
time.sleep(2)
used = int(subprocess.getoutput("du -sm --exclude=reserve disk").split()[0])
assert done.returncode == 0 or "tables need" in done.stderr, done.stderr
verdict(
    done.returncode,
    f"the restore exits with {done.returncode}: {done.stderr.splitlines()[-1]}; {used} of 600 MiB are used",
)
