"""Every sync takes two seconds, and no node is lost. A write waits for the sync of the log that is in progress, for its own, and for
that of the synced position. That is up to six seconds, so writes end in UNKNOWN.
"""

from cluster import *

start("--disk-faults", "--shards", 3)
healthy()
id = next(id for id, home in ids_by_shard(C()).values() if home == "a")
port = ports("b-follower-1")[0]
for region in "abc":
    must("slow-disk", region, "--ms", 2000)
time.sleep(5)
replies = [C(port)("OBJ.PUT", id, "t", n) for n in range(4)]
failed = [reply for reply in replies if isinstance(reply, Err)]
verdict(failed, f"{len(failed)} of {len(replies)} writes failed")
