"""300 clients of a proxy each write 50 KB to a shard that is cut off, and another writes to a healthy one."""

import time

from harness import PORT, C, Err, dev, enc, fault, ready, spawn, timed, verdict

dev("--regions", "a,b", "--survive", "node", "--shards", 2)
assert ready(spawn(["proxy", "--connect", f"127.0.0.1:{PORT}", "--port", PORT + 1001], "proxy.log")).ok
direct, client, *others = [C(), *(C(PORT + 1001) for _ in range(301))]
healthy, lost = (next(id for id in range(100) if direct("LOCATE", id)[1] == home) for home in (b"a", b"b"))
assert not any(isinstance(client("OBJ.PUT", id, "post", "x"), Err) for id in (healthy, lost))
assert fault("isolate", "b")[0] == 0
for other in others:
    other.s.sendall(enc("OBJ.PUT", lost, "post", "x" * 50_000))
time.sleep(0.3)
reply, ms = timed(client, "OBJ.PUT", healthy, "post", "y")
verdict(isinstance(reply, Err) or ms > 1000, f"the write to the healthy shard got {reply} after {ms:.0f} ms")
