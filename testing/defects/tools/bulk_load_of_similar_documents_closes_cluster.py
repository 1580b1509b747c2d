"""A bulk load of JSON documents that share their field names passes the check for room, fills the disk,
and keeps the server closed.

Promise (CHANGELOG: "A bulk import or a restore whose tables would not fit on a leader's disk is
abandoned before it closes the cluster").

Trigger: 200,000 settings documents of about 1.7 KB, on a disk of 200 MiB. The control's disk has room. It
mounts a tmpfs, so it needs root and a mount namespace of its own.
"""

import json
import random
import shutil
import time

from harness import PORT, kill, spawn, verdict
from nodes import ask, connect, put, tally, until
from small_disk import serve_on_small_disk

rng = random.Random(1)
serve_on_small_disk(200)
put(PORT, range(100), "old")


def word():
    return "".join(rng.choices("abcdefghijklmnopqrstuvwxyz", k=rng.randint(4, 9)))


defaults = json.dumps({f"{word()}_{word()}": word() for _ in range(64)})[1:]
with open("rows.jsonl", "w") as file:
    file.writelines(f'{{"id": {1000 + i}, "name": "{word()}", {defaults}\n' for i in range(200_000))
load = spawn(["import", "--bulk", "--objects", "settings", "rows.jsonl", *connect(PORT)], "import.log")
until("the import ends or ingests", lambda: load.poll() is not None or "Ingesting" in load.log(), 200)
end = time.time() + 40
while load.poll() is None and time.time() < end:
    time.sleep(0.5)
reads, delete = tally(PORT, range(100)), ask(PORT, "OBJ.DEL", 1)
print(load.poll(), load.log()[-500:], f"{shutil.disk_usage('disk').used >> 20} MiB are used", sep="\n")
kill(load)
verdict(reads != {"old": 100}, f"the reads of earlier objects give {reads}, and a delete {str(delete)[:120]}")
