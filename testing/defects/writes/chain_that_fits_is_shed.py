"""A pipeline alternates a block of two shards and a merge into its second object, five times, with round trips of 150 ms and no fault.
They take turns, and need under four seconds. The last of them got `OVERLOADED`, with and without `ONCE`."""

from common import *

ports = cluster("a,b,c", 150, 3)
c = C(ports["a"], timeout=60)
x = ids_on(c, lambda shard, home, primary: home == b"a", 1)[0]
y = ids_on(c, lambda shard, home, primary: home == b"b", 1)[0]
ok(c, "OBJ.PUT", x, "t", "0"), ok(c, "OBJ.PUT", y, "t", "{}")
time.sleep(3)

results = []
for keyed in False, True:
    once = lambda n: ("ONCE", n) * keyed
    turn = lambda n: [("MULTI",), ("OBJ.PUT", x, "t", n, *once(n)), ("OBJ.PUT", y, "t", "{}"), ("EXEC",), ("OBJ.MERGE", y, '{"n":1}', *once(n))]
    began = time.time()
    replies = pipeline(c, [command for n in range(5) for command in turn(n)])
    results.append((codes(replies[3::5] + replies[4::5]), round(time.time() - began, 1)))
verdict(any(got != {"ok": 10} for got, _ in results), f"without keys and with them, the replies and their seconds were {results}")
