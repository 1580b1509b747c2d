"""No shipped alert fires, or only for a moment, while a continuous backup saves nothing, if it was started
during an outage of its store.

Promise: docs/operate/backups.md (Metrics) and deploy/backup-alerts.yml. `LianaBackupLagging` pages once
more than a minute cannot be restored, and `LianaBackupDown` once a process has not answered for two.
Trigger: the store cannot be reached, and the backup's process is restarted once, as by a reboot or a
rescheduled pod. It is then started again 5 s after each failure, as deploy/liana-backup@.service does.
CONTROL=1 leaves out that first restart."""

import os
import time

import alerting
import harness as h
import store_rig

METRICS = f"127.0.0.1:{h.PORT + 901}"
minio = store_rig.minio(store_rig.FRONT)
assert h.serve().ok

flags = [
    "backup",
    "s3://backups/liana",
    "--continuous",
    "--connect",
    f"127.0.0.1:{h.PORT}",
    "--metrics",
    METRICS,
]
backup = h.ready(h.spawn(flags, "backup.log"))
assert backup.ok, backup.log()
alerting.start({"liana-backup": [METRICS]})

h.kill(minio)
if not os.environ.get("CONTROL"):
    h.kill(backup)
began, starts, looks, client = time.time(), 0, [], h.C()
while time.time() < began + 270:
    if backup.poll() is not None:
        if starts:
            print(f"{time.time() - began:.0f} s: it ended with {backup.log().strip()[-70:]!r}", flush=True)
        time.sleep(5)
        backup, starts = h.spawn(flags, "backup.log"), starts + 1
    assert not isinstance(client("OBJ.ADD", "post", "x"), h.Err)
    time.sleep(1)
    # By now either rule has had its time.
    if time.time() > began + 160:
        looks.append(bool(alerting.firing()))
text = f"nothing was saved in {starts} starts, and an alert fired at {sum(looks)} of {len(looks)} looks"
h.verdict(not all(looks), text)
