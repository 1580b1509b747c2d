"""`LianaBackupHasGap` does not fire for the usual gap: the one that a backup finds as it starts, after a long
stop.

Promise: deploy/backup-alerts.yml ("has missed changes, so some times cannot be restored"),
docs/operate/backups.md (Gaps). Trigger: the backup is stopped for longer than the feed keeps changes,
which is a day by default, and is started again. Prometheus then has no sample of the last hour. Here the
feed keeps 5 s, and Prometheus begins during the stop, which leaves it the same samples. With CONTROL=1 the
process is paused and not stopped, so that the counter is first scraped as 0."""

import os
import signal
import time

import alerting
import harness as h

METRICS, PLACE, CONTROL = f"127.0.0.1:{h.PORT + 901}", f"{h.TMP}/place", os.environ.get("CONTROL")
assert h.serve(None, "--feed-age", 5).ok
flags = ["backup", PLACE, "--continuous", "--connect", f"127.0.0.1:{h.PORT}", "--metrics", METRICS]
backup = h.ready(h.spawn(flags, "backup.log"))
assert backup.ok, backup.log()
if not CONTROL:
    backup.terminate()
    assert backup.wait() == 0
alerting.start({"liana-backup": [METRICS]}, every="15s")
if CONTROL:
    backup.send_signal(signal.SIGSTOP)

client = h.C()
assert not isinstance(client("OBJ.PUT", 1, "post", "x"), h.Err)
stream = f"changes:{client('LOCATE', 1)[0]}"
time.sleep(1)
first = client("XRANGE", stream, "-", "+")[0][0]
for _ in range(240):
    client("OBJ.PUT", 1, "post", "x")
    time.sleep(0.5)
    if isinstance(client("XREAD", "STREAMS", stream, first), h.Err):
        break
else:
    raise RuntimeError("the feed was not trimmed")

if CONTROL:
    backup.send_signal(signal.SIGCONT)
else:
    backup = h.ready(h.spawn(flags, "backup.log"))
fired = []
for _ in range(60):
    time.sleep(1)
    if "LianaBackupHasGap" in (fired := alerting.firing()):
        break
assert "has a gap" in backup.log(), backup.log()
h.verdict("LianaBackupHasGap" not in fired, f"the backup logged a gap, and the alerts were {fired}")
