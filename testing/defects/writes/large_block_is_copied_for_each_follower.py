"""A legal block of 50 KB retypes 1,000 links of 64 KiB, into lists that eight followers cache. If the leader sends each of them the block's changes
as one message, it needs the block's 64 MiB once more for each follower. The script also checks that no follower is left with an old list.
"""

from harness import *

FOLLOWERS, LINKS = 8, 1000
os.chdir(TMP)
ports = [PORT + 10 * n for n in range(FOLLOWERS)]
places = [word for port in ports for word in ("--follower", f"a=127.0.0.1:{port}")]
assert liana("init", "--leader", f"a=127.0.0.1:{PORT + 5}", *places, "--survive", "nothing", "--insecure", "--shards", 1)[0] == 0
start = lambda name: spawn(["serve", "--cluster", "cluster.toml", "--node", name, "--data", name, "--memory", "64MiB", "--threads", 1], name + ".log")
leader = start("a-leader-1")
followers = [start(f"a-follower-{n + 1}") for n in range(FOLLOWERS)]
assert liana("bootstrap", "--cluster", "cluster.toml")[0] == 0
c = C()
assert c("LINK.DEFINE", "inbox") == c("LINK.DEFINE", "archive") == "OK"
owners = range(1, LINKS + 1)
c.many((enc("LINK.ADD", owner, "inbox", 1, "DATA", random.randbytes(64 << 10)) for owner in owners), batch=20)


def counts(port):
    reader = C(port)
    reader.s.sendall(b"".join(enc("LINK.COUNT", owner, "archive") for owner in owners))
    replies = [reader.read() for _ in owners]
    return {"refused" if isinstance(reply, Err) else reply[1] for reply in replies}


for port in ports:
    C(port).many(enc("LINK.RANGE", owner, "archive", 0, 10) for owner in owners)
before = mem(leader.pid)
c.s.sendall(enc("MULTI") + b"".join(enc("LINK.RETYPE", owner, "inbox", 1, "archive") for owner in owners) + enc("EXEC"))
replies = [c.read() for _ in range(LINKS + 2)]
time.sleep(5)
seen = set().union(*map(counts, ports))
peak = mem(leader.pid)
print("EXEC:", replies[-1] if isinstance(replies[-1], Err) else "saved", "; the followers' peak:", max(mem(p.pid) for p in followers), "MiB")
verdict(peak > before + 300 or seen != {1}, f"the leader's peak went from {before} to {peak} MiB, and the followers count {seen}")
