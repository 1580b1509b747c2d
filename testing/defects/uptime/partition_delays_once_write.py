"""A client sends a write with ONCE while its follower is out of reach. Its kernel would deliver the write after a partition of any length, so the follower
must have given the connection up by then. It takes the loopback device down, so it must run in a network namespace of its own.
"""

from harness import *

assert not subprocess.check_output(["ip", "route"]), "set-up: this is not an empty network namespace"
assert serve().ok
idle, busy = C(), C()
idle("PING")
# The partition begins while this reply is due. The follower's kernel sends no probes while it waits for an acknowledgment.
busy.s.sendall(enc("XREAD", "BLOCK", 1000, "STREAMS", "changes:0", "$"))
time.sleep(0.5)
subprocess.run(["ip", "link", "set", "lo", "down"], check=True)
for id, c in enumerate((idle, busy)):
    c.s.sendall(enc("OBJ.PUT", id + 1, "t", "late", "ONCE", "key"))
time.sleep(50)
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
time.sleep(15)
made = [name for id, name in enumerate(("idle", "busy")) if C()("OBJ.GET", id + 1, "FRESH")]
verdict(made, f"after the partition, the writes of these connections were made: {made}")
