"""With `--forget-after`, a leader returns while a change is held. It must get its lapsed votes back, so that
the loss of another leader stops no writes.
"""

import time

from harness import PORT, C, Err, enc, verdict
from operator_tools import Nodes, healthy, must, put, tool, until

cluster = Nodes("abc", 1, "--shards", 6, "--forget-after", "5s").boot()
put(PORT, range(1, 41), "before")
must(tool(*cluster.add("a-leader-2", "--no-wait")))
cluster.start("a-leader-2")
assert healthy(), "set-up: the new leader is not healthy"
cluster.kill("c-leader-1")
assert until(lambda: "no longer awaited" in tool("status")[1], 90, 0.5), "set-up: it is not forgotten"
cluster.start("c-leader-1")
is_healthy = healthy(60)
cluster.kill("b-leader-1")
time.sleep(10)
client = C()
client.s.sendall(b"".join(enc("OBJ.PUT", id, "t", "after") for id in range(1, 41)))
refused = sum(isinstance(client.read(), Err) for _ in range(40))
verdict(refused or not is_healthy, f"the status passed: {bool(is_healthy)}; {refused} of 40 writes then fail")
