"""A leader is cut off from the other leaders and forgotten, and its follower tells it of a later write. The
other voters go back to disks from before that write, and all followers restart. They can reach the forgotten
leader throughout, so the shard must never serve its old data.
"""

import os
import shutil
import time

from harness import PORT, C, fault, verdict
from operator_tools import healthy, must, port_of, put, small_dev, tally, tool, until

os.environ.update(LIANA_PROOF="none", LIANA_SAVED_CACHE="none")
VOTERS, WITNESS = ("a-leader-1", "b-leader-1"), "c-leader-1"
small_dev("abc", "--shards", 3, "--forget-after", "5s", rtt=2)
far = port_of("c-follower-1")
ids = [next(id for id in range(1, 99) if C()("LOCATE", id)[1] == b"a")]
put(far, ids, "old")
assert healthy(), "set-up: the cluster is not healthy"
for voter in VOTERS:
    must(fault("cut", voter, WITNESS))
    must(fault("cut", WITNESS, voter))
assert until(lambda: "no longer awaited" in tool("status")[1], 60, 1), "set-up: it is not forgotten"
time.sleep(3)
[must(fault("pause", voter)) for voter in VOTERS]
[shutil.copytree(f"dev/{voter}/data", voter) for voter in VOTERS]
[must(fault("resume", voter)) for voter in VOTERS]
assert until(lambda: put(far, ids, "new") or "new" in tally(far, ids), 20), "set-up: no write"
time.sleep(4)

RESTARTED = "a", "b", "c-follower-1"
[must(fault("kill", target)) for target in RESTARTED]
for voter in VOTERS:
    shutil.rmtree(f"dev/{voter}/data")
    shutil.copytree(voter, f"dev/{voter}/data")
[must(fault("start", target)) for target in RESTARTED]
is_served = until(lambda: "old" in tally(PORT, ids, "FRESH"), 15)
is_named = ": lost" in tool("status")[1]
verdict(
    is_served or not is_named, f"FRESH gave old data: {bool(is_served)}; the status names a loss: {is_named}"
)
