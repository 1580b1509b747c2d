"""An operator moves the home of every shard out of region c. `OBJ.ADD ... HOME c` then succeeds, with an id that is homed in another region, and does not say so."""

from cluster import *

start("--shards", 3)
healthy()
status, output = admin("reconfigure", "home", "a", *[shard for shard, (_, home) in ids_by_shard(C()).items() if home == "c"])
if status:
    verdict(False, f"the move was refused: {output}")
time.sleep(2)
reply = C()("OBJ.ADD", "post", "data", "HOME", "c")
home = None if isinstance(reply, Err) else C()("LOCATE", reply[0])[1].decode()
verdict(home not in (None, "c"), f"an object that asked for c is homed in {home}" if home else f"it was refused: {reply}")
