"""Under load, two of three voters lose their disks, and the third is killed and loses its MANIFEST.

Its log has every acknowledged write. It and `liana recover` are killed during the recovery, while the
clients go on. No refused write may appear, none may be made twice, and each acknowledged one must be in the
graph or in a file.
"""

import random
import re
import shutil
import time
from pathlib import Path

from harness import PORT, dev, fault, kill, liana, spawn, verdict
from nodes import connect, healthy, until
from tagged_load import Load

RECOVER = ("recover", "--all", "--accept-loss", *connect(PORT))
SURVIVOR = Path("dev/b-leader-1")


def orders():
    return (SURVIVOR / "log").read_text().count("took an operator's order")


dev("--regions", "a,b,c", "--shards", 12)
load = Load()
fault("kill", "c-leader-1")
load.start(*[PORT, PORT + 1] * 8)
time.sleep(7)
fault("kill", "b-leader-1")
fault("kill", "a-leader-1")
for path in SURVIVOR.glob("data/store/MANIFEST-*"):
    path.unlink()
for name in ("a-leader-1", "c-leader-1"):
    shutil.rmtree(f"dev/{name}/data")
    fault("start", name)
for pause in (0, 3, 0):
    fault("start", "b-leader-1")
    time.sleep(3)
    tool, enough = spawn(RECOVER, "recover.log"), orders() + random.randint(2, 3)
    while orders() < enough and tool.poll() is None:
        time.sleep(0.001)
    kill(tool)
    time.sleep(pause)
    fault("kill", "b-leader-1")
fault("start", "b-leader-1")
until("it is recovered", lambda: liana(*RECOVER)[0] == liana("status", *connect(PORT))[0] == 0, every=1)
load.stop()
healthy(PORT)
files = "".join(path.read_text() for path in Path("dev").glob("*/data/unapplied-writes/*"))
faults, listed = load.faults(set(re.findall(r'"data":"(\w+)"', files))), load.faults().get("lost")
assert listed, "set-up: no acknowledged write was left unapplied"
verdict(faults, f"{faults} among {load.summary()}; the graph lacks {len(listed)} acknowledged writes")
