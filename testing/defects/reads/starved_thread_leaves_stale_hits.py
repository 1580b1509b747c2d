"""One thread of a follower gets no CPU, as on an overloaded machine, so nobody applies the changes to its cache partition.
The other threads go on answering hits from that partition, where promise 4 demands OVERLOADED."""

import ctypes
from pathlib import Path

from harness import *
from read_cluster import *

THREADS, PTRACE_SEIZE, PTRACE_INTERRUPT, PTRACE_DETACH = 3, 0x4206, 0x4207, 17

ports = cluster(followers=2, threads=THREADS, follower_memory="256MiB")
starved, other = ports["a-follower-1"], ports["a-follower-2"]
w = C(other)
readers, wakers = ([C(starved) for _ in range(2 * THREADS)] for _ in range(2))
ids = [i for i in range(1, 200) if w("LOCATE", i)[1] == b"a"][:20]
for i in ids:
    assert w("OBJ.PUT", i, "t", "old")[0] == 1 and all(r("OBJ.GET", i, "FRESH")[2] == b"old" for r in readers)
tasks = Path(f"/proc/{pid('a-follower-1')}/task").iterdir()
# The first worker also reads from the leaders, so this takes the last.
thread = max(int(task.name) for task in tasks if (task / "comm").read_text().strip() == "follower")
ptrace = ctypes.CDLL(None).ptrace
assert ptrace(PTRACE_SEIZE, thread, 0, 0) == 0 and ptrace(PTRACE_INTERRUPT, thread, 0, 0) == 0
os.waitpid(thread, 0x40000000)
# Other threads do small jobs for one that sleeps. Many misses at once wake it instead.
for waker in wakers:
    waker.s.sendall(b"".join(enc("OBJ.GET", random.getrandbits(40)) for _ in range(200)))
time.sleep(0.2)
assert all(w("OBJ.PUT", i, "t", "new")[0] == 0 for i in ids)
time.sleep(5.5)

answers = []


def read(r):
    r.s.sendall(b"".join(enc("OBJ.GET", i) for i in ids))
    for _ in ids:
        answers.append(r.read())


threads = [threading.Thread(target=read, args=(r,)) for r in readers]
[t.start() for t in threads]
time.sleep(2)
ptrace(PTRACE_DETACH, thread, 0, 0)
[t.join() for t in threads]
stale = sum(not isinstance(answer, Err) and answer[2] == b"old" for answer in answers)
assert len(answers) == len(ids) * len(readers)
verdict(stale > 0, f"{stale} of {len(answers)} answers were over 5 s stale")
