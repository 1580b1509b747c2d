"""Region c misses a write. The network then heals, but the other regions' leaders run for only a moment at
a time, as on overloaded machines. c is not cut off, so from five seconds after the heal its follower may
answer only with the new value or with OVERLOADED. STOP and RUN are the leaders' turns, in seconds.
"""

import collections
import os
import signal
import threading
import time

from cluster import healthy, ids_by_shard, must, ports, saved, start
from harness import C, Err, enc, pid, verdict

STOP, RUN = float(os.environ.get("STOP", 4)), float(os.environ.get("RUN", 0.02))
start(rtt=100)
port = ports("c-follower-1")[0]
id = next(id for id, home in ids_by_shard(C()).values() if home == "a")
saved(C(port), "OBJ.PUT", id, "t", "old")
healthy()
must("isolate", "c")
time.sleep(6)
saved(C(), "OBJ.PUT", id, "t", "new")
assert C(port)("OBJ.GET", id)[2] == b"old", "the control failed"
leaders, done = [pid("a-leader-1"), pid("b-leader-1")], threading.Event()


def starve() -> None:
    while not done.is_set():
        for number, seconds in [(signal.SIGSTOP, STOP), (signal.SIGCONT, RUN)]:
            for leader in leaders:
                os.kill(leader, number)
            done.wait(seconds)


threading.Thread(target=starve).start()
try:
    must("heal")
    time.sleep(5)
    readers = []
    for _ in range(60):
        readers.append(C(port))
        readers[-1].s.sendall(enc("OBJ.GET", id))
        time.sleep(0.25)
finally:
    done.set()
replies = [reader.read() for reader in readers]
answers = collections.Counter(
    reply.split()[0] if isinstance(reply, Err) else reply[2].decode() for reply in replies
)
verdict(
    set(answers) - {"new", "OVERLOADED"}, f"from 5 s to 20 s after the heal, the answers were {dict(answers)}"
)
