"""The one thread of a follower that reads from the leaders gets no CPU, as on an overloaded machine. The other threads go on running their
cache partitions, take the silence for a network partition, and answer hits, where promise 4 demands OVERLOADED."""

import ctypes
from pathlib import Path

from harness import *
from read_cluster import *

THREADS, PTRACE_SEIZE, PTRACE_INTERRUPT, PTRACE_DETACH = 3, 0x4206, 0x4207, 17

ports = cluster(followers=2, threads=THREADS, follower_memory="256MiB")
starved, other = ports["a-follower-1"], ports["a-follower-2"]
w = C(other)
ids = [i for i in range(1, 200) if w("LOCATE", i)[1] == b"a"][:20]
# A connection for each read, so that no read waits behind one of the stopped thread's partition.
readers = [(C(starved), i) for i in ids for _ in range(THREADS)]
assert all(w("OBJ.PUT", i, "t", "old")[0] == 1 for i in ids)
assert all(r("OBJ.GET", i, "FRESH")[2] == b"old" for r, i in readers)
tasks = Path(f"/proc/{pid('a-follower-1')}/task").iterdir()
thread = min(int(task.name) for task in tasks if (task / "comm").read_text().strip() == "follower")
ptrace = ctypes.CDLL(None).ptrace
assert ptrace(PTRACE_SEIZE, thread, 0, 0) == 0 and ptrace(PTRACE_INTERRUPT, thread, 0, 0) == 0
os.waitpid(thread, 0x40000000)
assert all(w("OBJ.PUT", i, "t", "new")[0] == 0 for i in ids)
time.sleep(5.5)

for r, i in readers:
    r.s.sendall(enc("OBJ.GET", i))
time.sleep(2)
ptrace(PTRACE_DETACH, thread, 0, 0)
answers = [r.read() for r, _ in readers]
stale = sum(not isinstance(answer, Err) and answer[2] == b"old" for answer in answers)
verdict(stale > 0, f"{stale} of {len(answers)} answers were over 5 s stale")
