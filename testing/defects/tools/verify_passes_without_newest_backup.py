"""The newest full backup vanishes from a place. `--verify` passes, and a restore without `--until` exits with
0 and an older state.

Promise: `--verify` "fails if any file is damaged or missing", and a restore refuses "if damage may hide a
later time".

Trigger: a gap (a bulk load), and then the loss of the folder of the full backup that followed it."""

import glob
import shutil
import time

from harness import PORT, TMP, C, liana, ready, serve, spawn, verdict
from nodes import connect, data, run, saved, stop, until
from restore_scene import ok

server = serve()
c = C()
ok(c("OBJ.PUT", 1, "t", "old"))
backup = ready(spawn(["backup", "place", "--continuous", *connect(PORT)], "backup.log"))
time.sleep(3)
open("likes.csv", "w").write("id1,id2\n5,6\n")
run("import", "--bulk", "--links", "likes", "--no-inverse", "likes.csv", *connect(PORT))
until("there is a second full backup", lambda: len(glob.glob("place/full/*/SHA256SUMS")) == 2)
time.sleep(1)
saved(PORT, "OBJ.PUT", 1, "t", "new")
backup.terminate()
assert backup.wait(40) == 0, backup.log()
stop(server)
print(run("backup", "place", "--verify"))

shutil.rmtree(max(glob.glob("place/full/*")))
verified, out = liana("backup", "place", "--verify")
print("After the loss:", out, sep="\n")
assert serve(f"{TMP}/empty").ok
restore, out = liana("restore", "place", *connect(PORT))
print(*[line for line in out.splitlines() if line.startswith(("warning", "error"))])
value = data(C()("OBJ.GET", 1))
verdict(
    verified == 0 or restore == 0,
    f"--verify exits with {verified}, the restore with {restore}, and the object is {value}",
)
