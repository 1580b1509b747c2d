"""A bulk load fills the disk to its mark and is interrupted. It says "nothing was loaded", but its staged
rows stay on the disk, and a server with 100 small objects goes on refusing every write.

Promises: "Ctrl-C before the last step takes the load back" (docs/reference/commands.md), and writes resume
by themselves (RE-22).

Trigger: another program's file leaves a disk of 1,000 MiB a little above the mark. CONTROL=1 has room.

Cause: `garbage_marker` changed only with the feeds, so abandoning a load asked for no compaction.
"""

import base64
import os
import shutil
import signal
import time

from harness import PORT, Err, spawn, verdict
from nodes import ask, connect, put
from small_disk import serve_on_small_disk


def is_refused():
    return isinstance(ask(PORT, "OBJ.PUT", 1, "t", "x"), Err)


serve_on_small_disk(1000)
put(PORT, range(100), "old")
with open("disk/ballast", "wb") as file:
    os.posix_fallocate(file.fileno(), 0, 700 << 20)
with open("rows.csv", "w") as file:
    file.write("id,data\n")
    file.writelines(f"{1000 + i},{base64.b64encode(os.urandom(750)).decode()}\n" for i in range(150_000))
load = spawn(["import", "--bulk", "--objects", "doc", "rows.csv", *connect(PORT)], "import.log")
while load.poll() is None and not is_refused():
    time.sleep(0.2)
# A compaction for an earlier reason must not free the rows by chance.
time.sleep(20)
assert os.environ.get("CONTROL") or (load.poll() is None and is_refused()), f"set-up: {load.log()}"
load.send_signal(signal.SIGINT)
load.wait(200)
began = time.time()
while (refused := is_refused()) and time.time() < began + 90:
    time.sleep(1)
used = shutil.disk_usage("disk").used >> 20
verdict(refused, f"{time.time() - began:.0f} s after the import's end, {used} MiB are used")
