"""Thirty-two followers lose their leader for a few seconds, while a client rewrites small objects that they all cache. They come back at once.
Their replays together are more than the leader's connections may buffer, so it closed those of healthy followers, which then asked again.
"""

from harness import *

FOLLOWERS, ids = 32, range(1, 4001)
os.chdir(TMP)
ports = [PORT + 10 * n for n in range(FOLLOWERS + 1)]
places = [word for port in ports for word in ("--follower", f"a=127.0.0.1:{port}")]
assert liana("init", "--leader", f"a=127.0.0.1:{PORT + 5}", *places, "--survive", "nothing", "--insecure", "--shards", 8)[0] == 0
start = lambda name, *flags: spawn(["serve", "--cluster", "cluster.toml", "--node", name, "--data", name, *flags], name + ".log")
leader = start("a-leader-1", "--memory", "8GiB", "--threads", 4)
_, *away = [start(f"a-follower-{n + 1}", "--memory", "64MiB", "--threads", 1) for n in range(len(ports))]
assert liana("bootstrap", "--cluster", "cluster.toml")[0] == 0
c = C()
c.many(enc("OBJ.PUT", id, "t", "old") for id in ids)
for port in ports[1:]:
    C(port).many(enc("OBJ.GET", id) for id in ids)

[follower.send_signal(signal.SIGSTOP) for follower in away]
end = time.time() + 6
while leader.log().count("link down") < FOLLOWERS and time.time() < end:
    time.sleep(0.1)
for _ in range(30):
    data = random.randbytes(230)
    c.many(enc("OBJ.PUT", id, "t", data) for id in ids)
[follower.send_signal(signal.SIGCONT) for follower in away]

healed, stale = time.time(), list(map(C, ports[1:]))
while stale and time.time() < healed + 30:
    stale = [reader for reader in stale if any(reader("OBJ.GET", id)[2] != data for id in ids[:60])]
took, closed = time.time() - healed, leader.log().count("does not keep up")
verdict(closed or took > 5, f"the leader closed {closed} connections, and the followers took {took:.1f} s to catch up")
