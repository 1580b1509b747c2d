"""With the manual's /etc/liana/backup.env, a second `liana-backup@` on the machine cannot start, and so no
time is ever covered.

Promise: docs/operate/backups.md (With systemd): "For more processes, set `LIANA_BACKUP_PARTS`, and enable
each number." Trigger: that page's `LIANA_FLAGS`, the unit's `ExecStart`, and two parts. CONTROL=1 runs one
part."""

import os
import re

import harness as h

page = open(f"{os.environ['LIANA_SOURCE']}/docs/operate/backups.md").read()
lines = [
    line.replace("0.0.0.0", "127.0.0.1").split() for line in re.findall(r"^LIANA_FLAGS=(.*)$", page, re.M)
]
# The last line is for every further part.
flags = [lines[0], lines[-1]]
assert h.serve().ok
count = 1 if os.environ.get("CONTROL") else 2
command = ["backup", f"{h.TMP}/place", "--continuous", "--connect", f"127.0.0.1:{h.PORT}"]
parts = [h.spawn([*command, *flags[n], "--part", f"{n + 1}/{count}"], f"part{n}.log") for n in range(count)]
failed = [part for part in parts if not h.ready(part, 20).ok]
h.verdict(failed, f"{len(failed)} of {count} parts never became ready")
