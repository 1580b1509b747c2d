"""A machine's clock leaps 20 s ahead, and is corrected after more than that. A restore of a time after the
leap exits with 0, and lacks writes that were acknowledged before that time.

Promise (docs/operate/backups.md, Clocks): "If the cluster's clock leaps ahead and is corrected, `--until`
refuses the times from the leap to the next full backup." The error is at most the leap, which the
contract's "give or take clock skew" may allow.

Trigger: the leap, which the server and the backup both see. The control has none."""

import time

from harness import PORT, TMP, ready, serve, spawn, verdict
from nodes import connect, put, tally
from restore_rig import Target, rfc, shift, shifted
from restore_scene import CONTROL

USERS, place, clock = range(100), f"{TMP}/place", shifted("machine")
server = serve(None, env=clock)
put(PORT, USERS, "old")
backup = ready(spawn(["backup", place, "--continuous", *connect(PORT)], "backup.log", env=clock))
assert backup.ok, backup.log()
time.sleep(3)
shift("machine", 0 if CONTROL else 20)
time.sleep(1)
put(PORT, USERS, "new")
time.sleep(14)
moment = rfc(time.time())
time.sleep(15)
shift("machine", 0)
time.sleep(10)
with Target() as target:
    rc, out = target.restore(place, "--until", moment)
    assert rc == 0 or "not covered" in out, out
    state = tally(target.port, USERS)
verdict(
    rc == 0 and state != {"new": 100},
    f"the restore of the time 14 s after the last write exits with {rc}, and has {state}",
)
