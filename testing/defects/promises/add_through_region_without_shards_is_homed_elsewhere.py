"""An operator moves the home of every shard out of region c. `OBJ.ADD` without `HOME`, through c's follower, then gives an id that is homed in another region."""

from cluster import *

start("--shards", 3)
healthy()
status, output = admin("reconfigure", "home", "a", *[shard for shard, (_, home) in ids_by_shard(C()).items() if home == "c"])
if status:
    verdict(False, f"the move was refused: {output}")
time.sleep(2)
address = next(node[3] for node in C()("TOPOLOGY") if node[1:3] == [b"follower", b"c"])
reply = C(int(address.split(b":")[1]))("OBJ.ADD", "post", "data")
home = None if isinstance(reply, Err) else C()("LOCATE", reply[0])[1].decode()
verdict(home not in (None, "c"), f"an object that was added through c is homed in {home}" if home else f"it was refused: {reply}")
