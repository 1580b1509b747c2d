"""Ctrl-C of `liana restore` leaves a readable copy of the whole graph in `--sort-dir` (by default /tmp),
which no later run deletes.

Promise (docs/use/deleting.md, which lists where purged data stays; BK-14): the copy is in no list, and
each interruption adds one, so a folder with room for one restore has none for the second run.

Trigger: SIGINT while it reads and sorts. The control lets it finish."""

import glob
import gzip
import os
import signal

from harness import PORT, TMP, ready, serve, spawn, verdict
from nodes import connect, run
from restore_rig import Target, wait_for
from restore_scene import CONTROL

server, place = serve(), f"{TMP}/place"
open("rows.csv", "w").write("id,data\n" + "".join(f"{i},secret-{i}\n" for i in range(1500000)))
run("import", "--bulk", "--objects", "user", "rows.csv", *connect(PORT))
backup = ready(spawn(["backup", place, "--continuous", *connect(PORT)], "backup.log"))
assert backup.ok, backup.log()
backup.terminate()
assert backup.wait() == 0, backup.log()
os.mkdir("sort")
with Target() as target:
    if not CONTROL:
        first = spawn(["restore", place, "--sort-dir", "sort", *connect(target.port)], "restore.log")
        assert wait_for(first, "Restoring"), first.log()
        first.send_signal(signal.SIGINT)
        assert first.wait() != 0, "set-up: the restore was too fast"
    rc, out = target.restore(place, "--sort-dir", "sort")
    assert rc == 0, out
rows = sum(gzip.open(file).read().count(b"secret-") for file in glob.glob("sort/*/*.gz"))
verdict(rows, f"after a restore that exited with 0, the folder still has {rows} objects")
