"""Region c is cut off, and has one copy, on a disk that takes 50 ms. Its clients then ask for more uncached objects than that disk can read in time.
The follower sheds those reads, although a region that is cut off must keep answering misses.
"""

from cluster import *

OBJECTS, CLIENTS, ITEMS = 100_000, 60, 1000

start("--disk-faults", "--follower-memory", "256KiB", "--leader-memory", "256KiB")
C().many(enc("OBJ.PUT", id, "t", os.urandom(1000)) for id in range(OBJECTS))
healthy()
must("kill", "c-leader-1")  # The restart moves the objects from memory to tables.
must("start", "c-leader-1")
time.sleep(3)
healthy()
port = ports("c-follower-1")[0]
must("isolate", "c")
time.sleep(6)
assert not isinstance(C(port)("OBJ.GET", 0), Err), "the control failed"
must("slow-disk", "c-leader-1", "--ms", 50)
clients = [C(port) for _ in range(CLIENTS)]
for client in clients:
    client.s.sendall(enc("READ", *(word for id in random.sample(range(OBJECTS), ITEMS) for word in ("OBJ", id))))
replies = [client.read() for client in clients]
refused = sum(ITEMS if isinstance(reply, Err) else sum(isinstance(item, Err) for item in reply) for reply in replies)
verdict(refused, f"{refused} of {CLIENTS * ITEMS} reads were refused")
