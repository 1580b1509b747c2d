"""`liana undo` holds its whole plan in memory, about 600 bytes for each item.

Trigger: no fault. A window purges 400,000 links. The command runs on one core, since each thread also has
room to replay a shard in."""

import os
import subprocess
import time

from harness import BIN, PORT, C, enc, ready, serve, spawn, verdict
from nodes import connect, run, until
from restore_scene import now

LINKS, LISTS = 400_000, 200
assert serve().ok
c = C()
with open("fans.csv", "w") as f:
    f.write("id1,id2,time\n" + "".join(f"{fan % LISTS},{fan},1\n" for fan in range(LINKS)))
run("import", "--bulk", "--links", "fans", "--no-inverse", "fans.csv", *connect(PORT))
assert ready(spawn(["backup", "place", "--continuous", *connect(PORT)], "backup.log")).ok
start = now(0.3)
c.many(enc("OBJ.PURGE", star) for star in range(LISTS))
end = now(0.3)
time.sleep(10)


def peak_mebibytes():
    command = [BIN, "undo", "place", "--dry-run", "--from", start, "--to", end, *connect(PORT)]
    core = str(min(os.sched_getaffinity(0)))
    undo = subprocess.Popen(["taskset", "-c", core, *command], stdout=subprocess.PIPE, text=True)
    report, (_, status, usage) = undo.stdout.read(), os.wait4(undo.pid, 0)
    return status == 0 and f"{LINKS:,} links" in report and usage.ru_maxrss // 1024


peak = until("the undo succeeds", peak_mebibytes, every=1)
verdict(peak > 200, f"the plan for {LINKS:,} links took {peak} MiB")
