"""Starts one region of the 1,000-node cluster: 200 processes, with about 6,500 threads.

Each leader sent the whole list of followers to every follower whenever one connected, and each follower
sorted all of those lists for each message. That made it silent, which closed its connections, which sent
the lists again.
"""

import time
from pathlib import Path

from harness import TMP, liana, verdict
from loopback_cluster import Region, until

region = Region(80, 120, 260)
region.start(*region.names("leader"))
time.sleep(8)
began = time.time()
region.start(*region.names("follower"))
is_healthy = liana("bootstrap", "--cluster", "cluster.toml", cwd=TMP, timeout=90)[0] == 0 and until(
    40, region.is_healthy
)
took = time.time() - began
assert all(node.poll() is None for node in region.processes.values()), "a node has exited"
stats = [Path(f"/proc/{region.processes[name].pid}/stat").read_text() for name in region.names("follower")]
cpu = sum(int(ticks) for stat in stats for ticks in stat.rsplit(")", 1)[1].split()[11:13]) * 10 / len(stats)
closed = sum(region.processes[name].log().count("fell silent") for name in region.names("leader"))
verdict(
    not is_healthy or cpu > 300,
    f"the region was {'' if is_healthy else 'not '}healthy {took:.0f} s after its followers started;"
    f" each had used {cpu:.0f} ms of CPU, and the leaders had closed {closed} silent connections",
)
