"""A client sends a write with ONCE while its follower is out of reach. Its kernel would deliver the write after a partition of any length, so the follower
must have given the connection up by then. It takes the loopback device down, so it must run in a network namespace of its own.
"""

from harness import *

assert not subprocess.check_output(["ip", "route"]), "set-up: this is not an empty network namespace"
assert serve().ok
c = C()
c("PING")
subprocess.run(["ip", "link", "set", "lo", "down"], check=True)
c.s.sendall(enc("OBJ.PUT", 1, "t", "late", "ONCE", "key"))
time.sleep(32)
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
try:
    reply = c.read()
except ConnectionError as error:
    reply = error
verdict(C()("OBJ.GET", 1, "FRESH"), f"after the partition, the write got: {reply}")
