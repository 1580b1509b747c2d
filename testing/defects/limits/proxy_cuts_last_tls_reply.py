"""Over TLS, `liana proxy` drops the end of its last replies to a client that has pipelined QUIT, and
begins to read a second later.

Promise: every command gets its reply, and a connection is closed only "if it reads nothing for 45
seconds" (docs/use/proxy.md; PX-1, PX-14). Here the last object is cut short, and the acknowledgments of
the writes behind it never come, although they were made.

Trigger: `--tls-cert`, QUIT behind the commands, and replies that exceed the sockets' buffers by under
16 KiB. There is no fault. The script tries sizes in steps of 10 KB, so few of its clients meet that.
CONTROL=1 uses no TLS. NO_QUIT=1 leaves QUIT out, and holds too.

Cause: `Connection::is_finished` goes by `port.unsent() == 0`, while rustls still holds up to 16 KiB
that the full socket has not taken. `serve_to_end` (tools/proxy/src/worker/client.rs) then gives
`close()`, which must flush those, only LINGER, or 500 ms.
"""

import os
import ssl
import subprocess
import threading
import time

from doors import CONTROL, PROXY, proxy
from harness import PORT, C, enc, serve, verdict
from nodes import ask, data, put

assert serve().ok
put(PORT, [1], "x" * 10_000)
key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout k.pem -out c.pem"
names = "-subj /CN=localhost -addext subjectAltName=DNS:localhost -addext basicConstraints=CA:FALSE"
subprocess.run(f"openssl req -x509 {key} {names}".split(), check=True, capture_output=True)
proxy(PORT, flags=() if CONTROL else ("--tls-cert", "c.pem", "--tls-key", "k.pem"))
outcomes = []


def client(n):
    c, got = C(PROXY, ca=None if CONTROL else "c.pem"), bytearray()
    last = enc("PING" if os.environ.get("NO_QUIT") else "QUIT")
    c.s.sendall(enc("OBJ.GET", 1) * n + enc("OBJ.PUT", n, "t", "new") + last)
    time.sleep(1.5)
    while not got.endswith((b"+OK\r\n", b"+PONG\r\n")):
        try:
            got += c.s.recv(1 << 20) or c.s.send(None)
        except (TypeError, ssl.SSLError):
            break
    outcomes.append((got.endswith((b"+OK\r\n", b"+PONG\r\n")), n, data(ask(PORT, "OBJ.GET", n, "FRESH"))))


for first in range(50, 500, 50):
    threads = [threading.Thread(target=client, args=(n,)) for n in range(first, first + 50)]
    [it.start() for it in threads], [it.join() for it in threads]
assert len(outcomes) == 450
cut = [it[1:] for it in outcomes if not it[0]]
verdict(
    cut,
    f"{len(cut)} of 450 clients lost their last replies; their reads, and what their writes left: {cut}",
)
