"""K51. A leader restarts far behind, and from then on every disk takes two seconds while writes go on. Its region may shed reads while
it catches up, but must be serving fully within 30 seconds."""

import sys

sys.path.insert(0, __file__.rsplit("/", 2)[0] + "/promises")
from cluster import *

start("--disk-faults", "--shards", 3)
healthy()
reader, port = C(ports("c-follower-1")[0]), ports("a-follower-1")[0]
ids = [id for id, _ in ids_by_shard(C()).values()]
must("kill", "c-leader-1")
for n in range(300):
    saved(C(port), "OBJ.PUT", ids[n % len(ids)], "t", "x" * 100_000)
must("start", "c-leader-1")
began = time.time()
time.sleep(1)
for region in "abc":
    must("slow-disk", region, "--ms", 2000)


def write(id):
    c = C(port)
    while time.time() < began + 36:
        pipeline(c, [("OBJ.PUT", id, "t", "y" * 100_000)] * 20)
        time.sleep(0.1)


for id in ids:
    threading.Thread(target=write, args=(id,), daemon=True).start()
refused = []
while time.time() < began + 42:
    sent = time.time() - began
    refused += [(sent, reply) for reply in pipeline(reader, [("OBJ.GET", id) for id in ids]) if isinstance(reply, Err)]
    time.sleep(0.1)
verdict(refused and refused[-1][0] > 30, f"{len(refused)} reads were refused, the last after {refused[-1][0]:.0f} s: {refused[-1][1]}" if refused else "no read was refused")
