"""A standalone server boots with its clock a day behind, and NTP corrects it ten seconds later. From then on
`liana restore --until` of any time in that day exits with 0, and gives the state of the reboot. `liana
undo` of such a time exits with 0, and undoes nothing.

Promises (BK-8, BK-12, BK-17): after a fall of the clock "the earlier [times] still can" be restored, a
restore has no write that was sent after its time, and an undo refuses a window with a gap since. The place
still has the right backup for that time.

Trigger: the wrong clock, which only the server sees. The control restarts it with the right one."""

import time

from harness import PORT, TMP, liana, ready, serve, spawn, verdict
from nodes import connect, put, run, stop, tally
from restore_rig import Target, shift, shifted
from restore_scene import CONTROL, now

USERS, place = range(100), f"{TMP}/place"
server = serve(None, env=shifted("server"))
put(PORT, USERS, "good")
backup = ready(spawn(["backup", place, "--continuous", *connect(PORT)], "backup.log"))
assert backup.ok, backup.log()


def restored(moment):
    with Target() as target:
        rc, out = target.restore(place, "--until", moment)
        return rc, tally(target.port, USERS)


before = now(1)
put(PORT, USERS, "mistake")
after = now(1)
time.sleep(7)
assert restored(before) == (0, {"good": 100}), "set-up: the moment cannot be restored to begin with"
stop(server)
shift("server", 0 if CONTROL else -86400)
server = serve(None, env=shifted("server"))
time.sleep(10)
shift("server", 0)
time.sleep(10)
print([line for line in run("backup", place, "--verify").splitlines() if line.startswith("Covered")])
rc, state = restored(before)
undo_rc, out = liana("undo", place, "--from", before, "--to", after, *connect(PORT))
live = tally(PORT, USERS, "FRESH")
verdict(
    (rc, state) != (0, {"good": 100}) or (undo_rc == 0 and live != {"good": 100}),
    f"the restore exits with {rc}, and has {state}; the undo exits with {undo_rc}, and leaves {live}",
)
