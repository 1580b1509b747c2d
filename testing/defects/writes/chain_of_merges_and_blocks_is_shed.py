"""A pipeline alternates a block of two shards and a merge into its second object, twenty times, with round trips of 150 ms and no fault.
A merge cannot go through the block's outbox, so they take turns, and those that cannot finish in five seconds get `OVERLOADED`."""

from common import *

ports = cluster("a,b,c", 150, 3)
c = C(ports["a"], timeout=60)
x = ids_on(c, lambda shard, home, primary: home == b"a", 1)[0]
y = ids_on(c, lambda shard, home, primary: home == b"b", 1)[0]
ok(c, "OBJ.PUT", x, "t", "0"), ok(c, "OBJ.PUT", y, "t", "{}")
time.sleep(3)

replies = pipeline(c, [("MULTI",), ("OBJ.PUT", x, "t", "1"), ("OBJ.PUT", y, "t", "{}"), ("EXEC",), ("OBJ.MERGE", y, '{"n":1}')] * 20)
got = codes(replies[3::5] + replies[4::5])
assert set(got) <= {"ok", "OVERLOADED"}, got
verdict(got != {"ok": 40}, f"the blocks and merges got {got}")
