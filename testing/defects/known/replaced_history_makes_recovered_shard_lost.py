"""A shard is recovered while the clocks are 30 s ahead, and again after they were corrected, while the leader of another shard is down. That leader's
cursor then has the higher history id. Once the clock has passed that id, the next link makes the recovered shard count as lost again.
It needs `cc`, for a preloaded library that shifts the clock of the nodes alone.
"""

from nodes import *

AHEAD = 30
cluster = TwoLeaders(env=clock_ahead(AHEAD))
cluster.kill(cluster.source, "a-follower-1")
cluster.lose_and_recover_source()
first_recovery = time.time()
assert len(cluster.add_links(cluster.pairs[:40])) == 40

cluster.kill()
cluster.kw = {}  # The clocks are corrected.
cluster.lose_and_recover_source("--ignore-unreachable")
cluster.start(cluster.other)
healthy(PORT)
time.sleep(max(0, first_recovery + AHEAD - time.time()))

acknowledged = cluster.add_links(cluster.pairs[100:200])
time.sleep(5)
status = liana("status", *connect(PORT))[0]
verdict(len(acknowledged) < 100 or status, f"after the recovery, {len(acknowledged)} of 100 links were acknowledged, and liana status exits with {status}")
