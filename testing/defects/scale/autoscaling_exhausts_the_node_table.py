"""Gives a cluster a history of 16,384 names. Seats, which leave no history, have a process test.

Each follower that had come or gone was replayed for each change of the config. That stalled hits for
seconds, and no leader could be replaced.
"""

import json
import time

from harness import Err, timed, verdict
from loopback_cluster import Region, until

region = Region(3, 30, 255).boot()
first = len(region.ports)
region.add("virginia-follower-31")
assert region.admin("reconfigure", "remove", "virginia-follower-31")[0] == 0
# A follower answers from its own copy of the config, which it gets after the commit.
assert until(30, lambda: region.config()["changes"]["removed"] == [first])
for total in (first + 1, 1000, 4000, 16384):
    config = region.config()
    changes = config["changes"]
    for number in range(len(config["node"]), total):
        config["node"].append({**config["node"][first], "name": f"virginia-follower-{number + 100}"})
        changes.setdefault("turnover", []).extend([number, number])
        changes["removed"].append(number)
    changes["epoch"] += 1
    reply = region.client()("CONFIG.SET", json.dumps(config).encode())
    assert not isinstance(reply, Err), reply
    assert until(30, lambda epoch=changes["epoch"]: region.config()["changes"]["epoch"] >= epoch)
    time.sleep(2)
    # Liana's own client asks for the slots every five seconds. Another reads a cached object meanwhile.
    router, reader = region.client(), region.client()
    reader("OBJ.GET", 1)
    router.s.sendall(b"CLUSTER SLOTS virginia\r\n")
    time.sleep(0.01)
    _, stall = timed(reader, "OBJ.GET", 1)
    print(f"{total} names: a config of {len(reader('CONFIG.GET'))} bytes, and a hit of {stall:.0f} ms")
    until(30, lambda: not isinstance(region.client()("OBJ.PUT", 2, "probe", "x"), Err))
status, out = region.admin(
    *region.addition("virginia-leader-4"), "--replace", "virginia-leader-1", "--dry-run"
)
said = f"replacing a leader said: {out.splitlines()[-1][:120]}"
verdict(status != 0 or stall > 100, f"a hit waited {stall:.0f} ms after a config change, and {said}")
