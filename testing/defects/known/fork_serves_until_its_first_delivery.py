"""A shard goes back to an old disk, and only another shard's outbox cursor shows the lost writes. That cursor is consulted only by a delivery.
So until the shard sends an inverse there, its FRESH reads lack acknowledged links, and nothing reports the loss.
"""

from nodes import *

cluster = TwoLeaders()
pairs, source = cluster.pairs[:100], cluster.source
cluster.kill(source)
shutil.copytree(source, "copy")
cluster.start(source)
healthy(PORT)
assert len(cluster.add_links(pairs)) == len(pairs)

cluster.restore_source("copy")
time.sleep(10)
lost = cluster.half_saved(pairs)
verdict(lost, f"FRESH reads lack {len(lost)} of {len(pairs)} acknowledged links, and liana status exits with {liana('status', *connect(PORT))[0]}")
