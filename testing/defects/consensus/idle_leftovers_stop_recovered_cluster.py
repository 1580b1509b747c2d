"""A cluster that an operator has restored and recovered, and that serves clients, exits for good because the
machines that it has given up are started again. No client or operator uses those. Their controller
records by itself that a leader is away, and that counts as a change.

Trigger: one region grows to three. All is stopped, the first region is put back from before the growth,
`liana recover --all --restored` is run, and a follower is added (ADD=0 leaves that out). Then the
machines of b and c start. In the control only b's does, which has no majority. `repair-after` is 10 s
here, so with the default it takes five minutes.
"""

import atexit
import glob
import os
import shutil
import tempfile
import time

from harness import PORT, TMP, verdict
from operator_tools import Nodes, healthy, must, put, tally, tool, until

CONTROL = bool(os.environ.get("CONTROL"))
PROOF = tempfile.mkdtemp(prefix="liana-test-", dir="/dev/shm")
atexit.register(shutil.rmtree, PROOF, ignore_errors=True)
os.environ.update(LIANA_PROOF=PROOF, LIANA_SAVED_CACHE="none")
IDS, FIRST = range(1, 61), ["a-leader-1", "a-follower-1"]
cluster = Nodes("a", 1, "--survive", "nothing", "--shards", 3).boot()
atexit.register(cluster.kill)
put(PORT, IDS, "old")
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
must(tool("reconfigure", "repair-after", "10s"))
assert healthy(), "set-up: the grown cluster is not healthy"
time.sleep(2)

leftovers = [name for name in cluster.running if name not in FIRST and not (CONTROL and name[0] == "c")]
cluster.kill()
[os.remove(file) for file in glob.glob("cluster.toml*")]
[shutil.rmtree(name) for name in FIRST]
shutil.copytree("image", TMP, dirs_exist_ok=True)
os.environ["LIANA_PROOF"] = "none"
[cluster.start(name) for name in FIRST]
assert healthy(), "set-up: the restored region is not healthy"
must(tool("recover", "--all", "--restored", "--accept-loss"))
assert healthy(), "set-up: the recovery did not end"
if os.environ.get("ADD") != "0":
    must(tool(*cluster.add("a-follower-2", "--no-wait")))
    cluster.start("a-follower-2")
    assert healthy(), "set-up: the new follower is not healthy"
put(PORT, IDS, "live")
live = list(cluster.running)

os.environ["LIANA_PROOF"] = PROOF
[cluster.start(name) for name in leftovers]
began = time.time()
until(lambda: cluster.running["a-leader-1"].poll() is not None, 40)
took = time.time() - began
time.sleep(4)
exited = [name for name in live if cluster.running[name].poll() is not None]
for name, process in cluster.running.items():
    print(name, process.poll(), process.log().splitlines()[-1][:260])
print(
    "status:",
    *[line for line in tool("status")[1].splitlines() if line.startswith(("!", "The cluster", "error"))],
    sep="\n  ",
)
reads, there = tally(PORT, IDS, "FRESH"), tally(cluster.port["b-follower-1"], IDS, "FRESH")
verdict(
    reads != {"live": 60},
    f"after {took:.0f} s these nodes of the recovered cluster have exited: {exited}; "
    f"it answers {reads}, and the leftovers {there}; marker: {os.path.exists('a-leader-1/forked')}",
)
