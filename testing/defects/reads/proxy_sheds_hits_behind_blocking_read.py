"""No fault, idle cluster. One pipeline through a proxy: an XREAD that blocks for its 4 s, then 30,000
cached reads. A follower, and the previous release's proxy, answer all of them in 4.2 s. CONTROL=1 leaves
out the XREAD.
"""

import collections
import os
import threading

from harness import PORT, C, Err, enc, ready, serve, spawn, verdict

assert serve().ok
assert ready(spawn(["proxy", "--connect", f"127.0.0.1:{PORT}", "--port", PORT + 900], "proxy.log")).ok
C()("OBJ.PUT", 1, "t", "x")
cmds = [enc("XREAD", "BLOCK", 0, "STREAMS", "changes:0", "$")] * (not os.environ.get("CONTROL")) + [
    enc("OBJ.GET", 1)
] * 30_000


def errors(port):
    c = C(port)
    threading.Thread(target=c.s.sendall, args=(b"".join(cmds),), daemon=True).start()
    return dict(collections.Counter(r for r in (c.read() for _ in cmds) if isinstance(r, Err)))


direct, proxied = errors(PORT), errors(PORT + 900)
verdict(bool(proxied) and not direct, f"errors at the follower: {direct}; through the proxy: {proxied}")
