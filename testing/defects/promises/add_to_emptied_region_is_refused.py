"""Every shard is moved out of a region. A new object for it must not be refused."""

from cluster import C, Err, admin, healthy, ids_by_shard, start, time, verdict

start("--shards", 3)
healthy()
assert not isinstance(control := C()("OBJ.ADD", "post", "data", "HOME", "c"), Err), control
shards = [shard for shard, (_, home) in ids_by_shard(C()).items() if home == "c"]
status, output = admin("reconfigure", "home", "a", *shards, "--allow-empty-region")
assert status == 0, output
time.sleep(2)
reply = C()("OBJ.ADD", "post", "data", "HOME", "c")
verdict(isinstance(reply, Err), f"an add with HOME c got {reply}")
