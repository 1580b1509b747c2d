"""With no fault, one `liana changes` with a backlog of large objects stops a continuous backup for as long
as it runs.

Promise: "With no fault, a change can be restored about four to six seconds after it"
(docs/operate/backups.md). If the cluster is lost meanwhile, so is every write since the consumer
started. Reading the feed takes only the role `read`.

Trigger: as in changes_stalls_on_backlog_of_large_objects.py. The large objects are in the full backup,
and only small ones are written after it. CONTROL=1 writes the large objects to only 8 shards, so that
the consumer catches up.

Cause: the backup's pages (`FeedQuery::Rows`) are never "recent", so they share the backlog's FIFO queue
in core/leader/src/feed.rs, which the consumer's abandoned requests keep full. A request there is dropped
after 2.3 s unless it is repeated, and `reads/scans.rs` never repeats one.
"""

import itertools
import re
import time
import urllib.request

from harness import PORT, C, kill, os, ready, spawn, verdict
from nodes import connect, run, saved

flags = ["--regions", "a", "--survive", "nothing", "--shards", 255, "--followers", 1, "--threads", 1]
flags += ["--follower-memory", "256MiB", "--leader-memory", "256MiB"]
assert ready(spawn(["dev", "--dir", "dev", "--port", PORT, *flags], "dev.log"), 120).ok
c, metrics = C(), f"127.0.0.1:{PORT + 1100}"
changes = ["changes", "--checkpoint", "checkpoint.json", *connect(PORT)]
run(*changes, "--until-caught-up")
for i in list(
    itertools.islice(
        (i for i in itertools.count(1) if not os.environ.get("CONTROL") or c("LOCATE", i)[0] < 8), 150
    )
):
    saved(PORT, "OBJ.PUT", i, "t", os.urandom(1 << 19).hex())
backup = ready(
    spawn(["backup", "--continuous", "backup", "--metrics", metrics, *connect(PORT)], "backup.log")
)
assert backup.ok, backup.log()


def lag():
    return round(
        float(
            re.search(
                r"^liana_backup_lag_seconds\S* (\S+)",
                urllib.request.urlopen(f"http://{metrics}/metrics").read().decode(),
                re.M,
            )[1]
        )
    )


time.sleep(6)
assert lag() < 8, lag()
consumer, lags = spawn(changes, "changes.log"), []
for n in range(15):
    saved(PORT, "OBJ.PUT", 10**6 + n, "t", "small")
    time.sleep(3)
    lags.append(lag())
assert backup.poll() is None and consumer.poll() is None
kill(backup)
print(f"at {time.strftime('%FT%TZ', time.gmtime())}, --verify says:", run("backup", "--verify", "backup"))
verdict(lags[-1] > 20, f"the backup's lag in seconds, every 3 s after the consumer started: {lags}")
