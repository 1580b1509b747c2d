"""A cluster grows from one region, whose whole machines then come back from before that, and fork.

Once the others are heard, every shard must refuse, also after a restart of all nodes. A recovery from the
fork must bring its acknowledged writes back, and one from the present voters must keep theirs.
The cluster must then be healthy, although some leaders keep copies of shards that they no longer hold.
"""

import atexit
import os
import shutil
import signal
import time

from harness import PORT, C, verdict
from operator_tools import Nodes, healthy, must, put, tally, tool, until

IDS, LEADERS = range(1, 121), [f"a-leader-{n}" for n in (1, 2, 3)]
REGION = [*LEADERS, "a-follower-1"]
cluster = Nodes("a", 3, "--survive", "node", "--shards", 3).boot()
atexit.register(cluster.kill)
put(PORT, IDS, "old")
cluster.kill(*REGION)
for name in REGION:
    shutil.copytree(name, f"copies/{name}")
    cluster.start(name)
assert healthy(), "set-up: the region did not come back"

for region, rtt in (("b", "a=2"), ("c", "a=2,b=2")):
    names = [f"{region}-follower-1", *(f"{region}-leader-{n}" for n in (1, 2, 3))]
    places = [f"--{name.split('-')[1]}=127.0.0.1:{cluster.new_port(name)}" for name in names]
    must(tool("reconfigure", "add-region", region, *places, "--rtt", rtt, "--no-wait"))
    for name in names:
        shutil.copy(f"{region}.toml", f"{name}.toml")
        cluster.start(name)
must(tool("reconfigure", "resume"))
must(tool("reconfigure", "survive", "region"))
other = cluster.port["b-follower-1"]
put(other, IDS, "new")

cluster.kill(*REGION)
others = list(cluster.running)
cluster.signal(signal.SIGSTOP, *others)
for name in REGION:
    shutil.rmtree(name)
    shutil.copytree(f"copies/{name}", name)
    if name in LEADERS:
        os.remove(f"cluster.toml.{name}.latest")
    cluster.start(name)
assert healthy(), "set-up: the region did not fork"
put(PORT, IDS, "fork")

# From here on, only the disks know of the fork.
cluster.kill(*REGION)
cluster.signal(signal.SIGCONT, *others)
seen = []
for names in (REGION, REGION + others):
    cluster.kill(*[name for name in names if name in cluster.running] or ["c-follower-1"])
    for name in cluster.port.keys() - cluster.running.keys():
        cluster.start(name)
    until(lambda: C()("PING"), 20)
    time.sleep(5)
    seen.append((tally(other, IDS), "lost, because" in tool("status", port=other)[1]))

listing = tool("recover", port=other)[1]
rows = [line.lstrip("* ").split() for line in listing.split("Lost: ")[1].splitlines() if " damaged " in line]
node, _, copy, *_ = next(row for row in rows if row[0] in LEADERS)
must(tool("recover", "--shard", 0, "--from", node, "--copy", copy, "--accept-loss", port=other))
for shard in (1, 2):
    voter = next(name.decode() for name in C(other)("SHARD.REPLICAS", shard) if name.startswith(b"b-"))
    must(tool("recover", "--shard", shard, "--from", voter, "--accept-loss", port=other))
if not healthy():
    verdict(
        True, "the recovered cluster stays unhealthy: " + tool("status")[1].split("! ")[1].splitlines()[0]
    )
on_fork = sum(C()("LOCATE", id)[0] == 0 for id in IDS)
after = [tally(port, IDS) for port in (PORT, other)]
verdict(
    seen != [({"refused": len(IDS)}, True)] * 2
    or after != [{"fork": on_fork, "new": len(IDS) - on_fork}] * 2,
    f"after the heal and a restart, reads and the status gave {seen}; after the recovery, reads gave {after}",
)
