"""`liana reconfigure excuse --absent` runs while one leader is down, and a second is no intact voter: it was
excused earlier and runs again, or with REPLACING=1 it is dead and its successor has no copy yet. The command
must refuse, so that the shards serve when the first leader is back.
"""

import os
import signal
import time

from harness import PORT, C, Err, enc, verdict
from operator_tools import Nodes, ask, background, tool, until

REPLACING = bool(os.environ.get("REPLACING"))
cluster = Nodes("abc", 1, "--shards", 6, flags=("--snapshot-rate", "1MiB")).boot()
C().many((enc("OBJ.PUT", id, "t", os.urandom(30000 if REPLACING else 10)) for id in range(1, 601)), 20)
cluster.kill("c-leader-1")
if REPLACING:
    words = cluster.add("c-leader-2", "--replace", "c-leader-1", "--no-wait")
    assert until(lambda: tool(*words)[0] == 0, 40), "set-up: the change is not recorded"
    cluster.start("c-leader-2")
    resume = background("resume.log", "reconfigure", "resume")
    time.sleep(3)
    resume.kill()
else:
    assert until(lambda: tool("reconfigure", "excuse", "c-leader-1")[0] == 0, 40), "set-up: no excuse"
    cluster.start("c-leader-1")
    time.sleep(4)
cluster.signal(signal.SIGTERM, "b-leader-1")
cluster.running["b-leader-1"].wait(20)
time.sleep(4)
status, output = tool("reconfigure", "excuse", "--absent")
print(output)
cluster.start("b-leader-1")
time.sleep(15)
lost = sum(
    isinstance(it, Err) and "is lost" in it for it in (ask(PORT, "OBJ.GET", id) for id in range(1, 31))
)
verdict(status == 0 or lost, f"it exited with {status}, and {lost} of 30 reads then find their shard lost")
