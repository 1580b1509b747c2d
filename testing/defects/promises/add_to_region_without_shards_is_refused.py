"""An operator moves the home of every shard out of region c, which is no fault. An add for that region then gets `UNAVAILABLE`."""

from cluster import *

del os.environ["LIANA_ALLOW_EMPTY_REGION"]
start("--shards", 3)
healthy()
assert not isinstance(control := C()("OBJ.ADD", "post", "data", "HOME", "c"), Err), control
status, output = admin("reconfigure", "home", "a", *[shard for shard, (_, home) in ids_by_shard(C()).items() if home == "c"])
assert status == 0 or "would be home to no shard" in output, output
time.sleep(2)
reply = C()("OBJ.ADD", "post", "data", "HOME", "c")
verdict(isinstance(reply, Err), f"an add with HOME c got {reply}")
