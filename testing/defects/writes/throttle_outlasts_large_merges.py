"""A connection pipelines merges into a large object, in a region 280 ms away, and has all their answers. It then pipelines 300 puts
of a small object on the same shard. It is still throttled, so most of them get `OVERLOADED`, although the cluster is idle."""

from common import *

ports = cluster("a,b,c", 280, 3)
c = C(ports["a"], timeout=60)
shard = c("LOCATE", ids_on(c, lambda shard, home, primary: home == b"b", 1)[0])[0]
large, small = ids_on(c, lambda other, home, primary: other == shard, 2)
ok(c, "OBJ.PUT", large, "t", json.dumps({"pad": "x" * 150_000}))
time.sleep(3)

puts = [("OBJ.PUT", small, "t", n) for n in range(300)]
assert (control := codes(pipeline(c, puts))) == {"ok": 300}, control
rounds = []
for merges in (12, 20, 40, 40):
    merged = codes(pipeline(c, [("OBJ.MERGE", large, '{"n":1}')] * merges))
    rounds.append((merged, codes(pipeline(c, puts))))
verdict(any(got != {"ok": 300} for _, got in rounds), f"in each round, the merges and then the puts got {rounds}")
