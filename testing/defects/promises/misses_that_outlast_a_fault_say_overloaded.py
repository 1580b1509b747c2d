"""An idle cluster has no leader for 7 s, and gets 100 misses a second. A miss whose deadline comes just after the leaders are back is told that its leader
is too busy, although the contract reserves `OVERLOADED` for a lack of capacity. A client that believes it stops hedging, and drops the reads that have a priority.
"""

from cluster import *

start(rtt=280)
healthy()
port, replies = ports("c-follower-1")[0], []
for _ in range(2):
    for region in "abc":
        must("kill", f"{region}-leader-1")
    shutil.rmtree(f"{TMP}/dev/c-leader-1/data")
    waiting, began, is_started = [], time.time(), False
    while time.time() < began + 8:
        waiting.append(c := C(port))
        c.s.sendall(enc("OBJ.GET", len(waiting) + len(replies)))
        time.sleep(0.01)
        if not is_started and time.time() > began + 7:
            is_started = [must("start", region) for region in "abc"]
    replies += [c.read() for c in waiting]
    healthy()
shed = [reply for reply in replies if isinstance(reply, Err) and "too busy" in reply]
verdict(shed, f"{len(shed)} of {len(replies)} reads were told of a load that was not there" + (f": {shed[0]}" if shed else ""))
