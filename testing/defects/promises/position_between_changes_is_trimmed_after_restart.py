"""A server restarts with all of its data. A consumer then reads the feed from a position between two changes, whose successors are all kept,
and gets `TRIMMED`. The same read before the restart is the control.
"""

from harness import *

server = serve()
c = C()
versions = [c("OBJ.PUT", 1, "t", n)[1] for n in range(2) if not time.sleep(0.1)]
stream = f"changes:{c('LOCATE', 1)[0]}"


def read_between(first, second):
    return C()("XREAD", "STREAMS", stream, f"{(first + second) // 2}-0")


assert not isinstance(control := read_between(*versions), Err), f"the control failed: {control}"
kill(server)
assert serve().ok
versions += [C()("OBJ.PUT", 1, "t", n)[1] for n in range(2) if not time.sleep(0.1)]
refused = [reply for pair in zip(versions, versions[1:]) if isinstance(reply := read_between(*pair), Err)]
verdict(refused, f"{len(refused)} of 3 positions between changes were refused" + (f": {refused[0]}" if refused else ""))
