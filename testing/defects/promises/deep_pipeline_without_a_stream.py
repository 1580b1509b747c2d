"""A region is cut off and has lost its leader. One connection sends 600,000 reads without options, and reads the replies as they come.
The follower takes only a part of them from the socket at a time. If each part waits its full 4.6 s to fail, the later ones are answered after far more than 5 seconds.
"""

from cluster import *

start()
c = C(ports("c-follower-1")[0])
healthy()
must("isolate", "c")
must("kill", "c-leader-1")
time.sleep(6)
CHUNKS, SIZE, sent = 600, 1000, []


def send():
    for chunk in range(CHUNKS):
        c.s.sendall(b"".join(enc("OBJ.GET", chunk * SIZE + n) for n in range(SIZE)))
        sent.append(time.time())


threading.Thread(target=send, daemon=True).start()
waits = []
for chunk in range(CHUNKS):
    assert all([isinstance(c.read(), Err) for _ in range(SIZE)]), "a region with no replica answered a miss"
    waits.append(time.time() - sent[chunk] if chunk < len(sent) else 0)
verdict(max(waits) > 5, f"the slowest answer came {max(waits):.1f} s after its command was sent, and the first after {waits[0]:.1f} s")
