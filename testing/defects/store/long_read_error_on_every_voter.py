"""Reads of the same small table fail with EIO on all three running voters for 55 s, and then work again; no byte has changed.
Each voter has meanwhile taken that for a bad sector and given up the rows, in the belief that the others have them.
"""

from cluster import *
from failing_disk import *
import errno

disks = {}
for name in (f"a-leader-{n}" for n in (1, 2, 3)):
    disks[name] = FailingDisk(f"{TMP}/{name}")
    disks[name].env["FAILING_PLAN"] = shutil.move(f"{TMP}/failing.plan", f"{TMP}/{name}.plan")
flags = ["--raft-log-size", "1KiB", "--raft-log-age", 1]
c = Cluster(["a"], 3, "--survive", "node", flags=flags, env=lambda name: disks[name].env if name in disks else {}).boot()
w = Writer(size=100, pause=0, most=200)
w.join()
time.sleep(3)
c.kill(*c.leaders)
[c.start(name) for name in c.leaders]
assert c.healthy()


def has_settled() -> bool:
    "A compaction follows the start, and nothing reads the table that it has replaced."
    before = [graph_tables(c.data(name)) for name in disks]
    time.sleep(3)
    return all(len(tables) == 1 for tables in before) and before == [graph_tables(c.data(name)) for name in disks]


assert until(has_settled, 60), "set-up: a voter's objects are not all in one table"
# The scrub reads the table within ten seconds.
for name, disk in disks.items():
    tables = graph_tables(c.data(name))
    disk.fail(READ, "store/" + os.path.basename(max(tables, key=os.path.getsize)), errno.EIO, times=10**6)
time.sleep(55)
assert all(disk.failures_left() < 10**6 for disk in disks.values()), "a table was not read"
[disk.heal() for disk in disks.values()]
if c.healthy(40) and until(lambda: w.audit() == {"kept": len(w.acked)}, 15, 0.5):
    verdict(False, f"all {len(w.acked)} acknowledged objects are there, with no restart")
rc, out = c.tool("recover", "--all", "--accept-loss")
c.healthy()
verdict(True, f"read errors that passed lost the shards; after `liana recover` (exit {rc}): {w.audit()} of {len(w.acked)}")
