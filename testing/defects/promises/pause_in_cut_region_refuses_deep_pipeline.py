"""A region is cut off, and its follower is paused for two seconds. The follower then holds its reads, as after any stall. It takes that hold for
one that will not end, and refuses a pipeline's reads, which its own region's copy can answer.
"""

from cluster import *

start()
c = C(ports("c-follower-1")[0])
healthy()
must("isolate", "c")
time.sleep(8)
READS = 200


def refusals():
    c.s.sendall(b"".join(enc("OBJ.GET", n) for n in range(1, READS + 1)))
    return [answer for answer in [c.read() for _ in range(READS)] if isinstance(answer, Err)]


assert not refusals(), "the region did not answer before the pause"
follower = pid("c-follower-1")
os.kill(follower, signal.SIGSTOP)
time.sleep(2)
os.kill(follower, signal.SIGCONT)
time.sleep(0.2)
refused = refusals()
verdict(bool(refused), f"{len(refused)} of {READS} reads were refused after the pause {refused[:1]}")
