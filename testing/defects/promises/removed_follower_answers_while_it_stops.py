"""A follower is removed while it is paused, and a value changes. When it wakes, it learns of its removal and begins a graceful stop, which its clients'
unfinished writes prolong. Its streams are refused, so it can never become current, yet it goes on answering with the old value until it exits.
Promise 4 allows that for five seconds after the heal, and the stop alone takes as long. The leaders restart at the heal, so that the news takes a moment.
"""

from cluster import *

start("--followers", 2, rtt=200)
port, http_port = ports("a-follower-2")
saved(C(), "OBJ.PUT", 1, "t", "old")
healthy()
assert C(port)("OBJ.GET", 1, "FRESH")[2] == b"old"
must("isolate", "a-follower-2")
time.sleep(5)
must("pause", "a-follower-2")
status, output = admin("reconfigure", "remove", "a-follower-2")
assert status == 0, output
saved(C(), "OBJ.PUT", 1, "t", "new")
time.sleep(6)
for region in "abc":
    must("kill", f"{region}-leader-1")
must("heal")
must("resume", "a-follower-2")
for region in "abc":
    must("start", f"{region}-leader-1")
healed, last_stale, waiting = time.time(), None, []
while time.time() < healed + 10:
    try:
        for path in "2?fresh=true", "1":
            sent, h = time.time(), http.client.HTTPConnection("127.0.0.1", http_port, timeout=6)
            h.request("GET", f"/v1/objects/{path}")
            waiting.append(h)
        if b'"old"' in h.getresponse().read():
            last_stale = sent - healed
        waiting.append(c := C(port))
        c.s.sendall(enc("OBJ.PUT", 2, "t", "x"))
    except (OSError, http.client.HTTPException):
        pass
    time.sleep(0.02)
verdict(last_stale and last_stale > 5, f"the last read that got the old value was sent {last_stale or 0:.2f} s after the heal")
