"""A cluster grows from one region to three. The first region's machines come back from before that, out of
the others' reach, and an operator adds a follower to them. With RECOVERED=1 the cluster had once been
recovered, and the operator only changes a setting forty times. After the heal one branch must stop, also
across a restart, and the status must fail.
"""

import glob
import os
import shutil
import signal
import time

from harness import PORT, TMP, Err, verdict
from operator_tools import Nodes, ask, healthy, must, put, tool

RECOVERED = bool(os.environ.get("RECOVERED"))
os.environ.update(LIANA_PROOF="none", LIANA_SAVED_CACHE="none")
IDS, FIRST = range(1, 61), ["a-leader-1", "a-follower-1"]
cluster = Nodes("a", 1, "--survive", "nothing", "--shards", 3).boot()
put(PORT, IDS, "old")
if RECOVERED:
    must(tool("recover", "--all", "--restored", "--accept-loss"))
    assert healthy(), "set-up: the recovery did not end"
cluster.kill(*FIRST)
shutil.copytree(TMP, f"{TMP}/image", ignore=shutil.ignore_patterns("image"))
[cluster.start(name) for name in FIRST]
assert healthy(), "set-up: the region did not come back"

for region, rtt in (("b", "a=2"), ("c", "a=2,b=2")):
    names = [f"{region}-follower-1", f"{region}-leader-1"]
    places = [f"--{name.split('-')[1]}=127.0.0.1:{cluster.new_port(name)}" for name in names]
    must(tool("reconfigure", "add-region", region, *places, "--rtt", rtt, "--no-wait"))
    for name in names:
        shutil.copy(f"{region}.toml", f"{name}.toml")
        cluster.start(name)
must(tool("reconfigure", "resume"))
must(tool("reconfigure", "survive", "region"))
other = cluster.port["b-follower-1"]
put(other, IDS, "new")

cluster.kill(*FIRST)
others = list(cluster.running)
cluster.signal(signal.SIGSTOP, *others)
[os.remove(file) for file in glob.glob("cluster.toml*")]
[shutil.rmtree(name, ignore_errors=True) for name in FIRST]
shutil.copytree("image", TMP, dirs_exist_ok=True)
[cluster.start(name) for name in FIRST]
assert healthy(15), "set-up: the region did not fork"
if RECOVERED:
    for minutes in range(10, 50):
        must(tool("reconfigure", "repair-after", f"{minutes}m"))
else:
    must(tool(*cluster.add("a-follower-2", "--no-wait")))
    cluster.start("a-follower-2")
    assert healthy(), "set-up: the new follower is not healthy"
put(PORT, IDS, "fork")

cluster.signal(signal.SIGCONT, *others)
time.sleep(30)


def takes_write(port):
    return not isinstance(ask(port, "OBJ.PUT", 1, "t", "later"), Err)


writes = [takes_write(PORT), takes_write(other)]
statuses = [tool("status", port=port)[0] for port in (PORT, other)]
cluster.signal(signal.SIGSTOP, *others)
forked = [name for name in cluster.running if name not in others]
cluster.kill(*forked)
[cluster.start(name) for name in forked]
time.sleep(10)
is_back = takes_write(PORT)
verdict(
    all(writes) or is_back or 0 in statuses,
    f"30 s after the heal, {sum(writes)} branches take writes, and the statuses exit with {statuses}; "
    f"restarted and cut off, the fork {'takes' if is_back else 'refuses'} writes",
)
