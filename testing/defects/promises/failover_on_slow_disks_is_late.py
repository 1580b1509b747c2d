"""Every sync takes 1.4 s, and one leader is killed. An election and the first commit need several syncs in a row, so writes take
longer to resume than the 5 seconds of promise 6. Writes that fail even before the loss are a worse case of the same.
"""

from cluster import *

start("--disk-faults", "--shards", 3)
healthy()
id = next(id for id, home in ids_by_shard(C()).values() if home == "a")
port = ports("b-follower-1")[0]
for region in "abc":
    must("slow-disk", region, "--ms", 1400)
time.sleep(5)
control = [C(port)("OBJ.PUT", id, "t", n) for n in range(3)]
if failed := [reply for reply in control if isinstance(reply, Err)]:
    verdict(True, f"{len(failed)} of 3 writes failed before any node was lost: {failed[0]}")

must("kill", "a-leader-1")
lost, writes = time.time(), []
while time.time() < lost + 12:
    writes.append((time.time() - lost, c := C(port)))
    c.s.sendall(enc("OBJ.PUT", id, "t", "after"))
    time.sleep(0.25)
failed = [(sent, reply) for sent, c in writes if isinstance(reply := c.read(), Err)]
verdict(failed and failed[-1][0] > 5, f"the last write to fail was sent {failed[-1][0]:.1f} s after the loss: {failed[-1][1]}" if failed else "no write failed")
