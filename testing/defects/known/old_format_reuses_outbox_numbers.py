"""Until format 10 is finalised, a delivery has no lineage. A shard goes back to an old disk, and its first delivery is then so long that it passes
another shard's cursor. The inverses below the cursor are dropped as duplicates, and their links are acknowledged.
"""

from nodes import *

cluster = TwoLeaders("--format", os.environ.get("FORMAT", 9))
pairs, source = cluster.pairs, cluster.source
assert len(cluster.add_links(pairs[:20])) == 20
time.sleep(2)  # The outbox is trimmed.
cluster.kill(source)
shutil.copytree(source, "copy")
cluster.start(source)
healthy(PORT)
assert len(cluster.add_links(pairs[20:40])) == 20

cluster.restore_source("copy")
time.sleep(5)

c, new = C(), pairs[100:300]
c.s.sendall(enc("MULTI") + b"".join(enc("LINK.ADD", a, "likes", b) for a, b in new) + enc("EXEC"))
reply = [c.read() for _ in range(len(new) + 2)][-1]
time.sleep(6)
acknowledged = [] if isinstance(reply, Err) else new
broken = cluster.half_saved(acknowledged)
verdict(broken, f"of {len(acknowledged)} links that were acknowledged after the restart, {len(broken)} have only one side")
