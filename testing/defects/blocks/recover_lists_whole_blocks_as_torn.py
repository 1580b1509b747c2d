"""`liana recover` lists blocks that have lost nothing as left in part.

300 blocks each put an object and add a link whose inverse is on another leader. Two of three voters of
the inverses' shards then lose their disks, and the third's copy lacks nothing. While the command runs,
clients write the same links again. CONTROL=1 has no such clients.
"""

import random
import re
import shutil
import threading
import time

from harness import PORT, TMP, C, Err, dev, enc, fault, liana, os, verdict
from nodes import connect, run, saved, until

dev("--regions", "a,b,c", "--leaders", 2, "--shards", 6)
saved(PORT, "LINK.DEFINE", "likes", "INVERSE", "liked_by")
c = C()
holders = [{it.decode() for it in c("SHARD.REPLICAS", shard)} for shard in range(7)]
group = next(it for it in holders if not it & holders[6])
shards = {i: holders[c("LOCATE", i)[0]] for i in range(1, 1500)}
outside, inside = [i for i in shards if not shards[i] & group], [i for i in shards if shards[i] == group]
pairs = list(zip(outside[:300], inside[:300], strict=True))
assert len(pairs) == 300, "set-up: too few ids"
for a, b in pairs:
    c("MULTI"), c("OBJ.PUT", a, "t", "x"), c("LINK.ADD", a, "likes", b, "DATA", "first")
    assert not isinstance(c("EXEC"), Err)
time.sleep(3)
victims = sorted(group)[1:]
for name in victims:
    fault("kill", name)
    shutil.rmtree(f"{TMP}/dev/{name}/data")
for name in victims:
    fault("start", name)
until("the loss is reported", lambda: "Lost: shard" in liana("recover", *connect(PORT))[1], every=0.5)
time.sleep(3)


def rewrite(part):
    line = C()
    while not ended.is_set():
        line.s.sendall(b"".join(enc("LINK.ADD", a, "likes", b, "DATA", random.random()) for a, b in part))
        if any([isinstance(line.read(), Err) for _ in part]):
            time.sleep(0.02)


ended, count = threading.Event(), 0 if os.environ.get("CONTROL") else 6
clients = [threading.Thread(target=rewrite, args=(pairs[n::6],), daemon=True) for n in range(count)]
[it.start() for it in clients]
out = run("recover", "--all", "--accept-loss", *connect(PORT))
ended.set()
[it.join() for it in clients]
assert "loses nothing that any node has seen" in out, out
listed = re.search(r"Blocks that are left in part: (\d+)", out)
verdict(
    listed,
    f"the recovery lost no write, and lists {listed[1] if listed else 0} of 300 whole blocks as left in part",
)
