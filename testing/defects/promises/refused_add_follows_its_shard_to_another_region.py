"""`OBJ.ADD ... HOME a ONCE` is refused while a is down, after its key shard has chosen one of a's shards for it. That shard's home
then moves to b. The refusal has not used up the key, so the retry should be homed in a, which still has a shard.
"""

from cluster import *

start("--shards", 6, regions="a,b")
healthy()
c = C(ports("b-follower-1")[0])
first, second, _ = sorted(shard for shard, (_, home) in ids_by_shard(c).items() if home == "a")


def move_to_b(shard):
    status, output = admin("reconfigure", "home", "b", shard)
    assert status == 0, output
    while ids_by_shard(c)[shard][1] != "b":
        time.sleep(0.1)


move_to_b(first)
adds = [("OBJ.ADD", "post", "data", "HOME", "a", "ONCE", key) for key in range(60)]
must("kill", "a")
time.sleep(6)
refused = [add for add, reply in zip(adds, pipeline(c, adds)) if isinstance(reply, Err) and "UNKNOWN" not in str(reply)]
assert refused
must("start", "a")
time.sleep(3)
healthy()
move_to_b(second)
elsewhere = sum(c("LOCATE", saved(c, *add)[0])[1] != b"a" for add in refused)
verdict(elsewhere, f"{elsewhere} of {len(refused)} refused adds were homed in another region when they were retried")
