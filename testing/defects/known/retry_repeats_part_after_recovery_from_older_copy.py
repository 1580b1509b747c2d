"""A block adds an object on another shard. The shard that decided it then goes back to an intact, older copy.

That copy lacks the block's ONCE key. A retry within five minutes must not add a second object.
"""

import os
import shutil
import time

from harness import PORT, C, Err, liana, spawn, verdict
from nodes import TwoLeaders, connect, healthy, until

del os.environ["LIANA_ALLOW_DUPLICATES"]
cluster = TwoLeaders()
here, there = cluster.pairs[0]
cluster.kill(cluster.source)
shutil.copytree(cluster.source, "older")
cluster.start(cluster.source)
healthy(PORT)


def send_block():
    client = C()
    client("MULTI")
    client("OBJ.PUT", here, "user", "name", "IFVERSION", 0, "ONCE", "key")
    client("OBJ.ADD", "post", "hello", "NEAR", there)
    reply = client("EXEC")
    return not isinstance(reply, Err) and reply[1][0]


last_retry = time.monotonic() + 300
ids = {until("the block is saved", send_block)}
cluster.restore_source("older")
until("the loss shows", lambda: "Lost:" in liana("recover", *connect(PORT))[1], every=0.5)
recovery = spawn(["recover", "--all", "--accept-loss", *connect(PORT)], "recover.log")
while time.monotonic() < last_retry and len(ids) == 1:
    ids |= {send_block()} - {False}
    time.sleep(0.5)
assert recovery.wait(420) == 0, f"set-up: {recovery.log()}"
posts = [id for id in ids if C()("OBJ.GET", id, "FRESH")]
verdict(len(posts) != 1, f"the block and its retry have added {posts}")
