"""Until format 10 is finalised, the limit on a block's merges counts only their output, since an older release must reach the same outcome.
So one block made a worker parse 600 objects of 1 MiB in one step, and its other shards took no writes meanwhile.
"""

from nodes import *

run("init", "--leader", f"a=127.0.0.1:{PORT + 10}", "--follower", f"a=127.0.0.1:{PORT}", "--survive", "nothing", "--insecure", "--shards", 2, "--format", os.environ.get("FORMAT", 9))
[node(f"a-{role}-1", "cluster.toml") for role in ("leader", "follower")]
run("bootstrap", "--cluster", "cluster.toml")
c = C()
ids, others = ([i for i in range(1, 2000) if c("LOCATE", i)[0] == shard] for shard in (0, 1))
c.many((enc("OBJ.PUT", i, "t", b"{" + b'"a":1,' * 174000 + b'"a":1}') for i in ids[:600]), batch=4)
c.s.sendall(enc("MULTI") + b"".join(enc("OBJ.MERGE", i, "{}") for i in ids[:600]) + enc("EXEC"))
began, worst = time.time(), 0
while time.time() < began + 6:
    worst = max(worst, timed(lambda: saved(PORT, "OBJ.PUT", others[0], "t", "x", secs=90))[1] / 1000)
verdict(worst > 3, f"beside the block, a write to another shard took {worst:.1f} s")
