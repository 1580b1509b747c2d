"""While one leader is down, a full backup that takes over about a minute and a half keeps starting again, and
then fails.

Promise (BK-4; docs/operate/backups.md, Full backups): if a leader dies, "another replica gives the next
page". A backup starts again only if "every replica of an unfinished shard has restarted or been replaced".

Trigger: three regions, and the 255 shards that `liana init` would give them. One leader is killed, in a
region from which the backup reads nothing. `--rate` stands in for a large graph. The script stops at the
first new start; after the third, the command fails."""

import glob
import json
import os
import time

from harness import PORT, TMP, C, enc, fault, ready, spawn, verdict

shards, leaders = int(os.environ.get("SHARDS", 255)), int(os.environ.get("LEADERS", 1))
json.dump([[0 if a == b else 20 for a in "abc"] for b in "abc"], open(f"{TMP}/rtt.json", "w"))
flags = [
    "--regions",
    "a,b,c",
    "--rtt",
    f"{TMP}/rtt.json",
    "--shards",
    shards,
    "--leaders",
    leaders,
    "--followers",
    2,
    "--threads",
    1,
]
flags += ["--follower-memory", "32MiB", "--leader-memory", "32MiB"]
assert ready(spawn(["dev", "--dir", f"{TMP}/dev", "--port", PORT, *flags], "dev.log")).ok
C().many(enc("OBJ.PUT", i, "user", "x" * 200) for i in range(45_000))

backup = spawn(["backup", f"{TMP}/backup", "--rate", "64KiB", "--connect", f"127.0.0.1:{PORT}"], "backup.log")
began = time.time()
while not glob.glob(f"{TMP}/backup/shard-*"):
    assert backup.poll() is None and time.time() < began + 60, backup.log()
    time.sleep(0.1)
if not os.environ.get("CONTROL"):
    assert fault("kill", os.environ.get("TARGET", "c-leader-1"))[0] == 0
while backup.poll() is None and "Starting again" not in backup.log():
    assert time.time() < began + 270, backup.log()
    time.sleep(0.5)
last = [line for line in backup.log().splitlines() if not line.endswith("%")][-1]
verdict(backup.poll() != 0, f"after {time.time() - began:.0f} s, with no replica restarted: {last}")
