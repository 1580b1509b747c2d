"""A region is drained, which is no fault. `OBJ.ADD ... HOME` with that region then gets `UNAVAILABLE`, since no shard has its home there.
An add through that region, without `HOME`, is homed in another until the drain ends.
"""

from cluster import *

start()
healthy()
assert not isinstance(control := C()("OBJ.ADD", "t", "x", "HOME", "c"), Err), control
status, output = admin("reconfigure", "drain", "c")
assert status == 0, output
time.sleep(2)
reply = C()("OBJ.ADD", "t", "x", "HOME", "c")
home = C()("LOCATE", saved(C(ports("c-follower-1")[0]), "OBJ.ADD", "t", "x")[0])[1].decode()
verdict(isinstance(reply, Err) or home != "c", f"an add through c is homed in {home}, and one with HOME got {reply}")
