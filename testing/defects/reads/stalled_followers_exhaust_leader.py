"""Sixteen followers stall at once, as when their rack loses its switch, while a client rewrites objects that they all cache. Until the leader gives
them up, it keeps a copy of each change for each of them. The script also checks that no follower is left with an old object.
"""

from harness import *

FOLLOWERS, OBJECTS, DOCUMENTED_MIB = 16, 100, 256 + 300
os.chdir(TMP)
ports = [PORT + 10 * n for n in range(FOLLOWERS + 1)]
places = [word for port in ports for word in ("--follower", f"a=127.0.0.1:{port}")]
assert liana("init", "--leader", f"a=127.0.0.1:{PORT + 5}", *places, "--survive", "nothing", "--insecure", "--shards", 4)[0] == 0
start = lambda name: spawn(["serve", "--cluster", "cluster.toml", "--node", name, "--data", name, "--memory", "256MiB", "--threads", 1], name + ".log")
leader = start("a-leader-1")
_, *stalling = [start(f"a-follower-{n + 1}") for n in range(len(ports))]
assert liana("bootstrap", "--cluster", "cluster.toml")[0] == 0
c, ids, peaks = C(), range(1, OBJECTS + 1), {}
c.many(enc("OBJ.PUT", id, "t", "old") for id in ids)

for size in (1 << 20, 16 << 10, 200):
    for port in ports[1:]:
        C(port).many(enc("OBJ.GET", id) for id in ids)
    [follower.send_signal(signal.SIGSTOP) for follower in stalling]
    end = time.time() + 2
    while time.time() < end:
        data = random.randbytes(size)
        c.many((enc("OBJ.PUT", id, "t", data) for id in ids), batch=max(8, (1 << 20) // size))
    [follower.send_signal(signal.SIGCONT) for follower in stalling]
    time.sleep(5)
    peaks[size] = mem(leader.pid)
    for reader in map(C, ports):
        if old := [id for id in ids if reader("OBJ.GET", id)[2] != data]:
            verdict(True, f"a follower lacks the last write of {len(old)} objects")
verdict(mem(leader.pid) > DOCUMENTED_MIB, f"the leader's peak in MiB, by the size of the objects, was {peaks}; its documented limit is {DOCUMENTED_MIB}")
