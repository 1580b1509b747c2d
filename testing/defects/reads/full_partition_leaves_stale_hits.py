"""One thread of a follower gets no CPU while large changes pile up for it, so the follower stops reading from the leaders. The other threads
take the silence for a network partition, and answer hits, where promise 4 demands OVERLOADED."""

import ctypes
from pathlib import Path

from harness import *
from read_cluster import *

THREADS, PTRACE_SEIZE, PTRACE_INTERRUPT, PTRACE_DETACH = 3, 0x4206, 0x4207, 17

ports = cluster(followers=2, threads=THREADS, follower_memory="256MiB")
starved, other = ports["a-follower-1"], ports["a-follower-2"]
w = C(other)
ids = [i for i in range(1, 400) if w("LOCATE", i)[1] == b"a"]
ids, large = ids[:20], ids[20:80]
readers = [(C(starved), i) for i in ids for _ in range(THREADS)]
assert all(w("OBJ.PUT", i, "t", "old")[0] == 1 for i in ids + large)
assert all(r("OBJ.GET", i, "FRESH")[2] == b"old" for r, i in readers + [(readers[0][0], i) for i in large])
tasks = Path(f"/proc/{pid('a-follower-1')}/task").iterdir()
thread = max(int(task.name) for task in tasks if (task / "comm").read_text().strip() == "follower")
ptrace = ctypes.CDLL(None).ptrace
assert ptrace(PTRACE_SEIZE, thread, 0, 0) == 0 and ptrace(PTRACE_INTERRUPT, thread, 0, 0) == 0
os.waitpid(thread, 0x40000000)
# A sleeping thread's partition is run by the others, until a burst of jobs wakes the thread.
for connection in [C(starved) for _ in range(THREADS)]:
    connection.s.sendall(b"".join(enc("OBJ.GET", i) for i in range(1000, 1200)))
assert all(w("OBJ.PUT", i, "t", "x" * 1_000_000)[0] == 0 for i in large)
assert all(w("OBJ.PUT", i, "t", "new")[0] == 0 for i in ids)
time.sleep(5.5)

for r, i in readers:
    r.s.sendall(enc("OBJ.GET", i))
time.sleep(2)
ptrace(PTRACE_DETACH, thread, 0, 0)
answers = [r.read() for r, _ in readers]
stale = sum(not isinstance(answer, Err) and answer[2] == b"old" for answer in answers)
verdict(stale > 0, f"{stale} of {len(answers)} answers were over 5 s stale")
