"""The reads of one idle leader of three hang, while its syncs work. Its caches would answer every read that it makes, so it never finds out,
and keeps its primaries until a write needs a row from the disk.
"""

from cluster import *
from failing_disk import *

disk = FailingDisk(f"{TMP}/a-leader-1")
c = Cluster(["a"], 3, "--survive", "node", env=lambda name: disk.env if name == "a-leader-1" else {}).boot()
assert c.healthy()
client = C()
held = lambda: sum(client("LOCATE", i)[2] == b"a-leader-1" for i in range(1, 200))
assert until(held, 10), "the leader has no primary"
disk.hang(READ)
began = time.time()
has_moved = until(lambda: not held(), 10)
waited = time.time() - began
disk.heal()
verdict(not has_moved or waited > 5, f"the primaries {'moved after' if has_moved else 'were still there after'} {waited:.1f} s")
