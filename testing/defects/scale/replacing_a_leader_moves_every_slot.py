"""Replaces one of a region's eight leaders. No follower is added or removed, so no slot need move.

Nearly every slot went to another follower, so clients that route found every cache cold at once.
"""

import time

from harness import Err, verdict
from loopback_cluster import Region, pipeline, slot

region = Region(8, 16, 64, "--copies", 2).boot()
ids, followers = range(1, 4001), region.names("follower")
assert not any(
    isinstance(reply, Err)
    for reply in pipeline(region.client(), [("OBJ.PUT", id, "post", "x" * 100) for id in ids])
)


def misses():
    return sum(region.metric(name, 'liana_reads_total{result="miss"}') for name in followers)


def routed_hit_rate():
    owners, before = region.owners(), misses()
    for name in followers:
        pipeline(region.client(name), [("OBJ.GET", id) for id in ids if owners[slot(id)] == name])
    time.sleep(1.2)
    return 100 - 100 * (misses() - before) / len(ids)


routed_hit_rate()
warm, before = routed_hit_rate(), region.owners()
assert warm > 95, f"the caches did not warm: {warm}"
region.add("virginia-leader-9", "--replace", "virginia-leader-1")
status, out = region.admin("reconfigure", "resume")
assert status == 0, out
# The controller gets the time for three steps.
time.sleep(13)
moved = 100 * sum(a != b for a, b in zip(before, region.owners(), strict=True)) / 16384
hits = f"hits went from {warm:.0f}% to {routed_hit_rate():.0f}%"
verdict(moved > 5, f"replacing 1 of 8 leaders moved {moved:.0f}% of the slots, and {hits}")
