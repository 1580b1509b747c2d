"""One of four regions with two copies is lost, and later a leader of another. That leader must be repaired,
and the cluster config must then come to rest.
"""

import time

from harness import PORT, verdict
from operator_tools import Nodes, ask, config, must, put, tool

cluster = Nodes("abcd", 3, "--shards", 96, "--copies", 2).boot()
put(PORT, range(1, 1000), "x")
must(tool("reconfigure", "repair-after", "10s"))
cluster.kill(*[name for name in cluster.running if name.startswith("c-")])
time.sleep(25)
cluster.kill("a-leader-2")
time.sleep(65)
before = config()["changes"]["epoch"]
time.sleep(5)
rate = (config()["changes"]["epoch"] - before) / 5
holds = sum(b"a-leader-2" in ask(PORT, "SHARD.REPLICAS", shard) for shard in range(97))
verdict(
    holds or rate > 1, f"{holds} shards still list the leader; the config changes {rate:.0f} times a second"
)
