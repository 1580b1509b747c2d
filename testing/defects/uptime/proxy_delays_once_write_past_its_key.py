"""A proxy holds a write with ONCE. The write is sent again on another connection, and a newer value follows. When the proxy delivers it, a quarter of an
hour later, the shard has forgotten the key, and the write is made a second time. No follower can tell it from a new write that uses the key again.
"""

from fast_time import *

clock = FastTime()
assert serve(env=clock.env).ok
WRITE = ("OBJ.PUT", 1, "t", "old", "ONCE", "key")
C().many([enc(*WRITE), enc("OBJ.PUT", 1, "t", "new")])
while clock.elapsed() < (60 if "control" in sys.argv else 900):
    clock.jump(15)
    time.sleep(0.4)
reply = C()(*WRITE)
value = C()("OBJ.GET", 1, "FRESH")[2]
verdict(value != b"new", f"the delayed attempt was answered with {reply}, and the object has {value}")
