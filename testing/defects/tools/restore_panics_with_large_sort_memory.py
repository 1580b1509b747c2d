"""`liana restore --sort-memory 8192` panics on a machine with one core, once the backup has over 4 GiB of
data.

Promise (BK-12, BK-14; docs/reference/commands.md): a backup can be restored, and `--sort-memory` takes 1
to 8192.

Trigger: 4,200 objects of 1 MiB, and a restore that may use one core, as in a small container. Any
`--sort-memory` over 4096 does it. The control gives 2048. It needs 5 GB of memory and of disk for a
moment."""

import os
import re
import shutil
import time

from harness import PORT, TMP, C, enc, kill, liana, serve, spawn, verdict

OBJECTS, connect = 4200, ("--connect", f"127.0.0.1:{PORT}")
old = serve(f"{TMP}/old", "--feed-age", 0)
assert old.ok, old.log()


def data(i):
    return (b"%07d " % i) * 2**17


C().many((enc("OBJ.PUT", i, "file", data(i)) for i in range(OBJECTS)), batch=4)
rc, out = liana("backup", f"{TMP}/backup", "--rate", "1GiB", *connect)
assert rc == 0, out
kill(old)
shutil.rmtree(f"{TMP}/old")

assert serve(f"{TMP}/new").ok


def one_core():
    return os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])


memory = 2048 if os.environ.get("CONTROL") else 8192
restore = spawn(
    ["restore", f"{TMP}/backup", "--sort-memory", memory, "--sort-dir", TMP, *connect],
    "restore.log",
    preexec_fn=one_core,
)
end = time.time() + 240
while restore.poll() is None and "Sending the sorted rows" not in restore.log():
    assert time.time() < end, restore.log()
    time.sleep(0.1)
if restore.poll() is not None:
    panic = re.search(r"panicked.*\n.*", restore.log())
    assert panic, restore.log()
    verdict(True, f"the restore exits with {restore.returncode}, having " + " ".join(panic[0].split()))
# The rest would need three times the disk.
kill(restore)
verdict(False, "the restore has sorted every row")
