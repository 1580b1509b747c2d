"""Reads of one small table fail with EIO for 40 s, and then work again; no byte has
changed. A standalone server has meanwhile taken that for a bad sector, and `liana recover` gives up rows that can be read again.
"""

from cluster import *
from failing_disk import *
import errno

DATA = f"{TMP}/data"
disk = FailingDisk(DATA)
flags = ["--port", PORT, "--http-port", PORT + 1, "--memory", "64MiB", "--raft-log-size", "1KiB", "--raft-log-age", 1]
start = lambda log: spawn(["serve", "--data", DATA, *flags], log, env=disk.env)

p = ready(start("first.log"))
w = Writer(size=100, pause=0, most=200)
w.join()
time.sleep(3)
p.terminate()
p.wait(30)
table = max(graph_tables(DATA), key=os.path.getsize)
disk.fail(READ, "store/" + os.path.basename(table), errno.EIO, times=10**6)
p = start("second.log")
time.sleep(40)
assert disk.failures_left() < 10**6, "the file was not read"
disk.heal()
print(*[line[:260] for line in p.log().splitlines() if "ERROR" in line][:1])
if until(lambda: w.audit() == {"kept": len(w.acked)}, 15, 0.5):
    verdict(False, f"all {len(w.acked)} acknowledged objects are there, with no restart")
rc, out = liana("recover", "--all", "--accept-loss", "--connect", f"127.0.0.1:{PORT}")
verdict(True, f"40 s of read errors lost the shards; after `liana recover` (exit {rc}): {w.audit()} of {len(w.acked)}")
