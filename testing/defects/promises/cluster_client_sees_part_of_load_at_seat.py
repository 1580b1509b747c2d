"""One of a Redis Cluster client's two followers has cached some empty lists, and misses the load that fills
them. The client has a connection to each follower, so neither knows what the other has shown it.
That follower is a seat, which counts as vacant once it is cut off. The load must ask it all the same.
"""

import binascii
import time
import tomllib
from pathlib import Path

from cluster import admin, healthy, must, start
from harness import PORT, TMP, C, Err, verdict

start("--followers", 2, "--shards", 12)
nodes = tomllib.loads(Path(TMP, "dev/cluster.toml").read_text())["node"]
seat = next(node for node in nodes if node["name"] == "a-follower-1")
flags = "--address", seat["client"], "--http", seat["http"], "--cluster-address", seat["cluster_client"]
flags += "--role", "follower", "--region", "a", "--seat", "--write", f"{TMP}/seat.toml"
assert admin("reconfigure", "add", seat["name"], *flags)[0] == 0
healthy()
# A seat gains its slots a few at a time.
time.sleep(15)
assert C()("LINK.DEFINE", "saw") in ("OK", b"OK")
ids, ranges = range(1, 101), C()("CLUSTER", "SLOTS")
owners = {slot: owner[1] for first, last, owner, *_ in ranges for slot in range(first, last + 1)}
connections = {port: C(port) for port in set(owners.values())}
assert len(connections) == 2, "set-up: one follower has every slot"


def counts() -> list[int]:
    "Asks the owner of each id's slot, as any cluster client does. Refusals are left out."
    route = {id: connections[owners[binascii.crc_hqx(b"%d" % id, 0) % 16384]] for id in ids}
    replies = [route[id]("LINK.COUNT", id, "saw") for id in ids]
    return [reply[1] for reply in replies if not isinstance(reply, Err)]


assert counts() == [0] * len(ids)
with open(f"{TMP}/saw.csv", "w") as file:
    file.write("id1,id2\n" + "".join(f"{id},1\n" for id in ids))
must("isolate", "a-follower-1")
deadline = time.time() + 60
while b"a-follower-1" in [node[0] for node in C(PORT + 1)("TOPOLOGY")]:
    assert time.time() < deadline, "set-up: the seat does not become vacant"
    counts()
    time.sleep(1)
status, output = admin("import", "--bulk", "--links", "saw", f"{TMP}/saw.csv", port=PORT + 1)
seen = counts()
if status != 0:
    assert "! a-follower-1" in output, output
    assert 1 not in seen, "a load that has failed shows its links"
    must("heal")
    healthy()
    status, output = admin("import", "--bulk", "--links", "saw", f"{TMP}/saw.csv", port=PORT + 1)
    assert status == 0, output
    seen = counts()
assert 1 in seen, "set-up: no follower shows the load"
verdict(0 in seen, f"{seen.count(1)} lists have their loaded link, and {seen.count(0)} lack it")
