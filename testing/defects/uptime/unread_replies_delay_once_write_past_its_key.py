"""A client pipelines large reads and then a write with ONCE, and stops reading, as when it is frozen. The follower leaves the write unparsed.
The write is sent again on another connection, and a newer value follows. When the client reads again, a quarter of an hour later, the shard has
forgotten the key, and the write is made a second time. The clocks jump by steps that are too short to count as a freeze of the follower.
"""

from fast_time import *

clock = FastTime()
assert serve(env=clock.env).ok
WRITE = ("OBJ.PUT", 1, "t", "old", "ONCE", "key")
READS = 100
frozen, other = C(), C()
other.many([enc("OBJ.PUT", 2, "t", "x" * 500_000)])
frozen("OBJ.GET", 2)
frozen.s.sendall(enc("OBJ.GET", 2) * READS + enc(*WRITE))
time.sleep(1)
other.many([enc(*WRITE)])
other.many([enc("OBJ.PUT", 1, "t", "new")])
while clock.elapsed() < (60 if "control" in sys.argv else 900):
    clock.jump(15)
    time.sleep(0.4)
try:
    reply = [frozen.read() for _ in range(READS + 1)][-1]
except OSError:
    reply = "a closed connection"
value = C()("OBJ.GET", 1, "FRESH")[2]
verdict(value != b"new", f"the delayed attempt was answered with {reply}, and the object has {value}")
