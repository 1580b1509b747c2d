"""After a recovery, an isolated block is made although its client had been told CONFLICT.

Two leaders' disks are copied a moment apart, the second while a block waits for the other shard. The
block is then refused. Both disks are put back, and recovered. With CONTROL=1, both copies are from before
the block.
"""

import signal
import threading
import time

from harness import PORT, C, Err, liana, os, verdict
from nodes import connect, data, healthy, saved, until
from pair import Pair, block

cluster = Pair()
order, stock = cluster.ids[cluster.first][0], cluster.ids[cluster.second][-1]
saved(PORT, "OBJ.PUT", stock, "item", "in stock")
time.sleep(1)
cluster.copy_disk(cluster.second)
saved(PORT, "OBJ.DEL", stock)
if os.environ.get("CONTROL"):
    cluster.copy_disk(cluster.first)
cluster.signal(cluster.second, signal.SIGSTOP)
c, replies = C(), []
sender = threading.Thread(
    target=lambda: replies.append(
        block(c, ("OBJ.PUT", order, "order", "placed"), ("OBJ.CHECK", stock, "EXISTS"))
    )
)
sender.start()
time.sleep(0.3)
if not os.environ.get("CONTROL"):
    cluster.copy_disk(cluster.first)
cluster.signal(cluster.second, signal.SIGCONT)
sender.join()
assert isinstance(replies[0], Err) and replies[0].startswith("CONFLICT"), replies
assert c("OBJ.GET", order, "FRESH") is None

cluster.put_disks_back(cluster.first, cluster.second)
until(
    "the shards are recovered",
    lambda: liana("recover", "--restored", "--all", "--accept-loss", *connect(PORT))[0] == 0,
    every=1,
)
healthy(PORT)
time.sleep(4)
found = data(C()("OBJ.GET", order, "FRESH"))
assert found != "refused"
verdict(found != "absent", f"the block got {replies[0]!r}, and after the recovery its object is: {found}")
