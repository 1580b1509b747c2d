"""A seat stops in order, and its leader restarts before the cluster config shows it as vacant. A later
reboot must not wait for the seat. CONTROL=1 leaves out that restart.
"""

import os
import time

from harness import PORT, Err, kill, verdict
from nodes import ask, healthy, node, run, saved, until

SEAT, LEADER = "a-seat-1", "a-leader-1"
places = {"--follower": PORT, "--leader": PORT + 10, "--seat": PORT + 20}
flags = [word for flag, port in places.items() for word in (flag, f"a=127.0.0.1:{port}")]
run("init", *flags, "--survive", "nothing", "--insecure", "--shards", 2)
leader = node(LEADER, "cluster.toml")
node("a-follower-1", "cluster.toml")
run("bootstrap", "--cluster", "cluster.toml")
healthy(PORT)


def is_taken() -> bool:
    return SEAT in str(saved(PORT, "TOPOLOGY"))


seat = node(SEAT, "cluster.toml")
until("the seat is taken", is_taken)
seat.terminate()
seat.wait(30)
if not os.environ.get("CONTROL"):
    kill(leader)
    leader = node(LEADER, "cluster.toml")
until("the seat is vacant", lambda: not is_taken())
saved(PORT, "OBJ.PUT", 1, "note", "before")

kill(leader)
# Without its proof, a restart counts as a reboot.
node(LEADER, "cluster.toml", env={**os.environ, "LIANA_PROOF": "none"})
time.sleep(10)
reply = ask(PORT, "OBJ.PUT", 1, "note", "after")
verdict(isinstance(reply, Err), f"10 s after the reboot, a write got {reply}")
