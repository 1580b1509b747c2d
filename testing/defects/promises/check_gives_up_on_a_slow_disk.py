"""An idle and healthy cluster has disks that take 50 ms for each read. A scan then misses its deadline, so `liana check`
reports that a replica cannot be reached, and fails. The same check with fast disks is the control.
"""

from cluster import *

start("--disk-faults", "--shards", 3, "--leader-memory", "1MiB")
assert C()("LINK.DEFINE", "likes", "INVERSE", "liked_by") == "OK"
C().many(enc("LINK.ADD", id % 300, "likes", id, "DATA", os.urandom(300)) for id in range(9000))
C().many(enc("OBJ.PUT", id, "t", os.urandom(30_000)) for id in range(600))
for action in ("kill", "start"):
    for region in "abc":
        must(action, f"{region}-leader-1")
healthy()
for region in "abc":
    must("slow-disk", region, "--ms", 50)
status, output = admin("check")
must("heal")
assert not (control := admin("check"))[0], f"the control failed: {control[1]}"
verdict(status, next((line for line in output.splitlines() if "not compared" in line), output.splitlines()[-1]))
