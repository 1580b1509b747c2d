"""A bulk load whose tables do not fit on the disk is committed all the same. The server then stays closed:
no read, delete or backup of the earlier data works.

Trigger: the staged rows fit and their tables, which are several times larger, do not. With CONTROL=1 the
disk has room. It mounts a tmpfs, so it needs root and a mount namespace of its own.
"""

import shutil

from harness import PORT, spawn, verdict
from nodes import ask, connect, saved, tally
from small_disk import serve_on_small_disk

serve_on_small_disk(300)
for id in range(100):
    saved(PORT, "OBJ.PUT", id, "t", "old")
with open("rows.csv", "w") as file:
    file.write("id1,id2\n")
    for user in range(1_000_001, 1_005_001):
        file.writelines(f"{user},{post}\n" for post in range(2_000_001, 2_002_001))
rows = ["--links", "likes", "--inverse", "liked_by", "rows.csv"]
load = spawn(["import", "--bulk", *rows, *connect(PORT)], "import.log")
print("the import exits with", load.wait(600), load.log().splitlines()[-1], shutil.disk_usage("disk"))
assert load.returncode == 0 or "Sending the sorted rows" in load.log(), "set-up: the load did not begin"
reads, delete = tally(PORT, range(100)), ask(PORT, "OBJ.DEL", 1)
verdict(reads != {"old": 100}, f"the reads of earlier objects give {reads}, and a delete {str(delete)[:120]}")
