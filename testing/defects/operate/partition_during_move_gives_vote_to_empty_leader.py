"""Three regions survive a region. Region c is cut off while a replica of 100 MiB is copied from one of its
leaders to the other. The primary takes the vote from the leader that has the shard, and gives it to the one
that has nothing. A voter of b is lost just before the heal (or GAP seconds after it). Only that node is then
down, but the shard has no majority until it returns, since nobody can finish the copy. CONTROL=1 leaves out
the move."""

import glob
import os
import time

from harness import PORT, C, Err, dev, enc, fault, liana, spawn, verdict
from nodes import ask, connect, healthy, saved, until

open("rtt.json", "w").write("[[0,2,2],[2,0,2],[2,2,0]]")
dev("--regions", "a,b,c", "--leaders", 2, "--shards", 6, "--rtt", "rtt.json")
healthy(PORT)
c = C()
ids = [i for i in range(1, 3000) if c("LOCATE", i)[0] == 0][:100]
c.many((enc("OBJ.PUT", i, "t", os.urandom(1 << 20)) for i in ids), 4)
healthy(PORT)
holders = {name[:1].decode(): name.decode() for name in c("SHARD.REPLICAS", 0)}
heir = holders["c"][:-1] + {"1": "2", "2": "1"}[holders["c"][-1]]


def log(name):
    return "".join(open(f, errors="replace").read() for f in glob.glob(f"dev/{name}/*log"))


if not os.environ.get("CONTROL"):
    spawn(["reconfigure", "move", 0, holders["c"], heir, *connect(PORT)], "change.log")
    until(
        "the copy begins", lambda: any("ordered a snapshot" in log(it) for it in holders.values()), every=0.01
    )
assert fault("isolate", "c")[0] == 0
time.sleep(20)
saved(PORT, "OBJ.PUT", ids[0], "t", "during the partition")
if os.environ.get("GAP"):
    fault("heal")
    time.sleep(float(os.environ["GAP"]))
assert fault("kill", holders["b"])[0] == 0
assert fault("heal")[0] == 0
end = time.time() + 40
while isinstance(reply := ask(PORT, "OBJ.PUT", ids[0], "t", "after"), Err) and time.time() < end:
    time.sleep(0.5)
if os.environ.get("VERBOSE"):
    print(
        *[line for it in holders.values() for line in log(it).splitlines() if "shard=0" in line],
        liana("status", *connect(PORT))[1],
        sep="\n",
    )
verdict(
    isinstance(reply, Err), f"up to 40 s after the heal, with only {holders['b']} down, a write gives {reply}"
)
