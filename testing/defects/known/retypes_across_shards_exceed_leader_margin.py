"""Four workers each get a legal block that retypes 1,000 links of 64 KiB, whose inverses all lie on another shard. An outbox that held the moved
data a second time, in the same batch, took the leader past its --memory plus the margin of 300 MiB.
"""

from nodes import *

MEMORY, MARGIN, SHARDS, ROUNDS = 256, 300, 4, 6
run("init", "--leader", f"a=127.0.0.1:{PORT + 10}", "--follower", f"a=127.0.0.1:{PORT}", "--survive", "nothing", "--insecure", "--shards", SHARDS)
leader = spawn(["serve", "--cluster", "cluster.toml", "--node", "a-leader-1", "--data", "leader", "--memory", f"{MEMORY}MiB", "--threads", SHARDS], "leader.log")
node("a-follower-1", "cluster.toml")
run("bootstrap", "--cluster", "cluster.toml")
c = C()
assert c("LINK.DEFINE", "inbox", "INVERSE", "in_inbox") == c("LINK.DEFINE", "archive", "INVERSE", "in_archive") == "OK"


def mix64(value):
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB):
        value = (value ^ value >> shift) * factor % 2**64
    return value ^ value >> 31


def ordering_id(*ids):
    return sorted(ids)[mix64(min(ids) ^ mix64(max(ids))) & 1]


by_shard = collections.defaultdict(list)
for i in range(1, 12_000):
    by_shard[c("LOCATE", i)[0]].append(i)
owners = [ids.pop(0) for _, ids in sorted(by_shard.items())]
lists = [(owner, [n for n in by_shard[(shard + 1) % SHARDS] if ordering_id(owner, n) == owner][:1000]) for shard, owner in enumerate(owners)]
c.many((enc("LINK.ADD", owner, "inbox", n, "DATA", random.randbytes(64 << 10)) for owner, ids in lists for n in ids), batch=20)
objects = range(20_000, 40_000)
c.many((enc("OBJ.PUT", i, "t", random.randbytes(8 << 10)) for i in objects), batch=100)
c.many((enc("OBJ.GET", i) for i in objects), batch=100)  # The leader's caches are full, as they would be in production.
before, clients = mem(leader.pid), [C() for _ in lists]
for old, new in [("inbox", "archive"), ("archive", "inbox")] * (ROUNDS // 2):
    for client, (owner, ids) in zip(clients, lists):
        client.s.sendall(enc("MULTI") + b"".join(enc("LINK.RETYPE", owner, old, n, new) for n in ids) + enc("EXEC"))
    for client, (_, ids) in zip(clients, lists):
        print(str([client.read() for _ in range(len(ids) + 2)][-1])[:120], flush=True)
        until("the inverses have arrived", lambda: c("LINK.COUNT", ids[-1], f"in_{new}", "FRESH")[1] == 1)
peak = mem(leader.pid)
verdict(peak > MEMORY + MARGIN, f"with --memory {MEMORY}MiB, the blocks took the leader's peak from {before} to {peak} MiB")
