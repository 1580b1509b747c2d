"""A proxy holds a write with ONCE, which is sent again on another connection, and a newer value follows.

The proxy delivers it after 295 s, within the key's five minutes. It must get the first result, and no more.
"""

import time

from fast_time import FastTime
from harness import C, serve, verdict

clock = FastTime()
assert serve(env=clock.env).ok
WRITE = ("OBJ.PUT", 1, "t", "old", "ONCE", "key")
first = C()(*WRITE)
began = clock.elapsed()
assert (first[0], C()("OBJ.PUT", 1, "t", "new")[0]) == (1, 0)
while (left := 295 - (clock.elapsed() - began)) > 0:
    clock.jump(min(15, left))
    time.sleep(0.4)
reply = C()(*WRITE)
assert clock.elapsed() - began < 300, "set-up: the attempt came too late"
value = C()("OBJ.GET", 1, "FRESH")[2]
verdict(
    value != b"new" or reply[:2] != first[:2],
    f"the attempts got {first[:2]} and {reply[:2]}, and the object has {value}",
)
