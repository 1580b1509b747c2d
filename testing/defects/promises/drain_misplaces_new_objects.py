"""Region d stands in for c while that is drained. Its own new objects must not leave with c's shards, and c must take adds all through
its drain and the end of it. Once c's homes have been given away, a drain must not make it take adds that stay elsewhere.
"""

from cluster import *

start("--shards", 8, regions="a,b,c,d", rtt=[[0, 40, 40, 40], [40, 0, 40, 40], [40, 40, 0, 10], [40, 40, 10, 0]])
healthy()
in_c, in_d = (C(ports(f"{region}-follower-1")[0]) for region in "cd")


def reconfigure(*words):
    status, output = admin("reconfigure", *words)
    assert status == 0, output
    time.sleep(1)


def count_outside(region, replies):
    return sum(C()("LOCATE", reply[0])[1].decode() != region for reply in replies if not isinstance(reply, Err))


reconfigure("drain", "c")
of_d = [saved(in_d, "OBJ.ADD", "post", "data", *once) for once in [()] * 20 + [("ONCE", key) for key in range(20)]]
undrain, of_c = threading.Thread(target=reconfigure, args=("undrain", "c")), []
undrain.start()
while undrain.is_alive():
    of_c.append(in_c("OBJ.ADD", "post", "data"))
    time.sleep(0.02)
left = count_outside("d", of_d) + count_outside("c", of_c)
refused = sum(isinstance(reply, Err) and "no shard has its home" in str(reply) for reply in of_c)

reconfigure("home", "a", *[shard for shard, (_, home) in ids_by_shard(in_c).items() if home == "c"])
reconfigure("drain", "c")
homeless = count_outside("c", [in_c("OBJ.ADD", "post", "data", *once) for once in [(), ("ONCE", "key")]])
verdict(left or refused or homeless, f"{left} objects left their region, {refused} adds were refused as the drain ended, and {homeless} were taken with no shard to return")
