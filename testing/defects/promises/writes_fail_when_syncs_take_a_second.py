"""Every sync takes a second, and no node is lost. A commit needs two syncs in a row. It also waited for both syncs of the commit
before it, and for a background sync, so that writes ended in UNKNOWN.
"""

from cluster import *

start("--disk-faults", "--shards", 3)
healthy()
id = next(id for id, home in ids_by_shard(C()).values() if home == "a")
port = ports("b-follower-1")[0]
for region in "abc":
    must("slow-disk", region, "--ms", 1000)
time.sleep(5)
replies = [C(port)("OBJ.PUT", id, "t", n) for n in range(8)]
failed = [reply for reply in replies if isinstance(reply, Err)]
verdict(failed, f"{len(failed)} of {len(replies)} writes failed")
