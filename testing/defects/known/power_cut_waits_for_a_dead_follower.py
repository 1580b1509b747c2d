"""Every node is killed and has no proof, as after a power cut. Every leader returns on its intact disk,
but one follower (a cache) does not. Every read and write is refused in every region. CONTROL=1 starts
that follower too.
"""

import os
import time

from harness import C, Err, dev, fault, verdict

os.environ["LIANA_PROOF"] = "none"
dev("--regions", "a,b,c", "--shards", 6)
assert not isinstance(C()("OBJ.PUT", 1, "o", "1"), Err)
for region in "abc":
    assert fault("kill", region)[0] == 0
for target in ("a", "b", "c" if os.environ.get("CONTROL") else "c-leader-1"):
    assert fault("start", target)[0] == 0
began = time.time()
time.sleep(4)
while isinstance(write := C()("OBJ.PUT", 1, "o", "2"), Err) and time.time() < began + 30:
    time.sleep(0.2)
verdict(
    isinstance(write, Err),
    f"{time.time() - began:.0f} s after every leader is back: write {write}, read {C()('OBJ.GET', 1)}",
)
