"""Someone with the key of a follower that was removed, and not revoked, opens thousands of connections to a leader. Each is taken for a visitor, and sends most of a message of 64 KiB,
which the leader keeps.
"""

from probes import *

passwords, nodes, _ = start_secure(followers=2)
leader = nodes["a-leader-1"]
kill(nodes["a-follower-2"])
thief = Thief("a-follower-2", 2)
rc, text = liana("reconfigure", "remove", "a-follower-2", env=operator(passwords))
assert rc == 0, text
before, held = mem(leader.pid, "VmRSS"), []


def visit():
    for _ in range(1000):
        try:
            visitor = thief.connect()
            held.append(visitor)
            visitor.sendall(struct.pack("<I", 1 << 20) + bytes(65_000))
        except OSError:
            pass


threads = [threading.Thread(target=visit) for _ in range(4)]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
time.sleep(0.5)
assert len(held) > 2000, "too few connections were made"
verdict(leader.peak > before + 64, f"{len(held)} connections with one removed follower's key took a leader from {before} MiB to {leader.peak} MiB")
