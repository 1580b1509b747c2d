"""Legal blocks, each of which retypes 1,000 links of 64 KiB that have inverses, take a leader past its --memory plus the margin of 300 MiB.
A shard's rows of one block must reach RocksDB in one batch, which is then in memory three times.
"""

from nodes import *

MEMORY, MARGIN = 256, 300
run("init", "--leader", f"a=127.0.0.1:{PORT + 10}", "--follower", f"a=127.0.0.1:{PORT}", "--survive", "nothing", "--insecure", "--shards", 4)
leader = spawn(["serve", "--cluster", "cluster.toml", "--node", "a-leader-1", "--data", "leader", "--memory", f"{MEMORY}MiB", "--threads", 4], "leader.log")
node("a-follower-1", "cluster.toml")
run("bootstrap", "--cluster", "cluster.toml")
c = C()
assert c("LINK.DEFINE", "inbox", "INVERSE", "in_inbox") == c("LINK.DEFINE", "archive", "INVERSE", "in_archive") == "OK"
by_shard = collections.defaultdict(list)
for i in range(1, 5000):
    by_shard[c("LOCATE", i)[0]].append(i)
lists = [(ids[0], ids[1:1001]) for ids in by_shard.values()]
c.many((enc("LINK.ADD", owner, "inbox", n, "DATA", random.randbytes(64 << 10)) for owner, ids in lists for n in ids), batch=20)
objects = range(10_000, 30_000)
c.many((enc("OBJ.PUT", i, "t", random.randbytes(8 << 10)) for i in objects), batch=100)
c.many((enc("OBJ.GET", i) for i in objects), batch=100)  # The leader's caches are full, as they would be in production.
before = mem(leader.pid)
for old, new in [("inbox", "archive"), ("archive", "inbox")]:
    for owner, ids in lists:
        c.s.sendall(enc("MULTI") + b"".join(enc("LINK.RETYPE", owner, old, n, new) for n in ids) + enc("EXEC"))
        [c.read() for _ in range(len(ids) + 2)]
        until("the block is applied", lambda: c("LINK.COUNT", owner, new, "FRESH")[1] == len(ids))
peak = mem(leader.pid)
verdict(peak > MEMORY + MARGIN, f"with --memory {MEMORY}MiB, the blocks took the leader's peak from {before} to {peak} MiB")
