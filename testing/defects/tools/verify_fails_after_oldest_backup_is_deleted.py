"""`liana backup --verify` reports damage after the oldest full backup is deleted by other means, which the
manual allows.

Promise: "If you delete a full backup yourself, delete that file too. You need not for the oldest"
(docs/operate/backups.md).

Trigger: the place also has an older folder that is `Not counted`, here from a backup that was killed and
could not be resumed. CONTROL=1 has none."""

import glob
import os
import shutil
import time

from harness import PORT, TMP, C, enc, kill, liana, ready, serve, spawn, verdict
from nodes import connect

place, CONTROL = f"{TMP}/place", os.environ.get("CONTROL")
server = serve()
C().many(enc("OBJ.PUT", i, "t", "x" * 1000) for i in range(2000))


def folders():
    return sorted(glob.glob(f"{place}/full/*"))


def is_complete(folder):
    return os.path.exists(f"{folder}/SHA256SUMS")


command = ["backup", place, "--continuous", *connect(PORT)]
if not CONTROL:
    first = spawn([*command, "--rate", "64KiB"], "first.log")
    time.sleep(4)
    kill(first), kill(server)
    assert serve().ok
backup = ready(spawn([*command, "--full-every", "3s"], "backup.log"))
time.sleep(10)
backup.terminate()
assert backup.wait(40) == 0, backup.log()
assert CONTROL or not is_complete(folders()[0]), "set-up: no unfinished folder is left"
complete = list(filter(is_complete, folders()))
assert len(complete) > 1 and liana("backup", place, "--verify")[0] == 0
shutil.rmtree(complete[0])
code, out = liana("backup", place, "--verify")
verdict(
    code != 0,
    f"--verify exits with {code}: " + " | ".join(it for it in out.splitlines() if "intact" not in it),
)
