"""The reads of one leader of three hang, and it is then told to stop. It waits for the thread that is stuck."""

from cluster import *
from failing_disk import *

disk = FailingDisk(f"{TMP}/a-leader-1")
c = Cluster(["a"], 3, "--survive", "node", env=lambda name: disk.env if name == "a-leader-1" else {}).boot()
assert c.healthy()
disk.hang(READ)
assert until(lambda: disk.failures_left() < 10**9, 20), "no read hangs"
leader, began = c.procs["a-leader-1"], time.time()
leader.send_signal(signal.SIGTERM)
has_ended = until(lambda: leader.poll() is not None, 10, step=0.01)
waited = time.time() - began
disk.heal()
verdict(not has_ended or waited > 5, f"the leader {'exited' if has_ended else 'was still there'} after {waited:.2f} s")
