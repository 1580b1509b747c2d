"""A bulk load of small objects is refused for lack of room, although it leaves half of the disk free.

Trigger: two million objects of a few bytes, on a disk of 110 MiB. The control's disk has room. It mounts
a tmpfs.
"""

import shutil

from harness import PORT, liana, verdict
from nodes import connect
from small_disk import serve_on_small_disk

serve_on_small_disk(110)
with open("rows.csv", "w") as file:
    file.write("id,data\n")
    file.writelines(f"{i + 1000},u{i}\n" for i in range(2_000_000))
rc, out = liana("import", "--bulk", "--objects", "user", "rows.csv", *connect(PORT))
verdict(
    rc != 0,
    f"exit code {rc}, with {shutil.disk_usage('disk').used >> 20} MiB used: {out.splitlines()[-1]}",
)
