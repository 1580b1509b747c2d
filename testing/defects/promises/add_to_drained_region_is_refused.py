"""A region is drained, which is no fault. `OBJ.ADD ... HOME` with that region then gets `UNAVAILABLE`, since no shard has its home there."""

from cluster import *

start()
healthy()
assert not isinstance(control := C()("OBJ.ADD", "t", "x", "HOME", "c"), Err), control
status, output = admin("reconfigure", "drain", "c")
assert status == 0, output
time.sleep(2)
reply = C()("OBJ.ADD", "t", "x", "HOME", "c")
verdict(isinstance(reply, Err), f"the add got {reply}")
