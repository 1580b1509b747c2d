"""The Go client sends no lease, so a write that a TCP relay has held is made a second time, over a newer
acknowledged one.

Promise: every write of Liana's clients "goes under a lease, so it takes effect at most once"
(clients/README.md). The Go README names no exception, and allows a follower as the address. This is
journal/bugs/proxy-delays-clients-write.md, for the one client that is newer than its fix.

Trigger: a relay, such as a load balancer, stalls with a write in its buffer. The client retries by itself
on a new connection, succeeds, and then writes a newer value. The relay delivers the first attempt 15
minutes later. CONTROL=1 delivers it after one.

Cause: nothing in clients/go sends `CLIENT LEASE`.
"""

import json
import socket
import subprocess
import threading

from harness import PORT, serve
from long_wait import ENV, go_driver, judge, wait
from proxies import PROXY

driver = go_driver()
assert serve(env=ENV).ok
listener, held = socket.create_server(("127.0.0.1", PROXY)), []


def carry(source, target):
    try:
        while chunk := source.recv(1 << 16):
            if b"OBJ.PUT" in chunk and not held:
                return held.append((target, chunk))
            target.sendall(chunk)
    except OSError:
        pass


def relay():
    for _ in range(100):
        pair = listener.accept()[0], socket.create_connection(("127.0.0.1", PORT))
        [threading.Thread(target=carry, args=it, daemon=True).start() for it in (pair, pair[::-1])]


def release():
    try:
        held[0][0].sendall(held[0][1])
    except OSError:
        pass


threading.Thread(target=relay, daemon=True).start()
calls = "".join(
    json.dumps({"token": "", "call": "put_object", "id": "1", "type": "t", "data": it}) + "\n"
    for it in ("old", "new")
)
replies = subprocess.run(
    [driver, f"127.0.0.1:{PROXY}"], input=calls, capture_output=True, text=True, timeout=60
).stdout
assert replies.count('"value"') == 2 and held, replies
wait()
judge(release)
