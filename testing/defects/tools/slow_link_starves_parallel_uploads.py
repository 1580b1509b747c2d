"""Over a link of 200 KiB a second, a full backup of 20 MB never finishes a file: it sends the same shards
again and again.

Promise (docs/operate/backups.md, Places): "An upload may take as long as it needs at 32 KiB a second."

Trigger: a proxy before MinIO that passes 200 KiB a second in all, and the default flags. The control gives
`--threads 2`."""

import os
import random
import socket
import threading
import time

from harness import PORT, C, enc, serve, spawn, verdict
from store_rig import minio

store, lock, link = minio(PORT + 1501), threading.Lock(), {"free": 0, "sent": 0}


def pump(source, target, is_slow):
    try:
        while data := source.recv(4096):
            if is_slow:
                with lock:
                    due = link["free"] = max(link["free"], time.time()) + len(data) / (200 << 10)
                    link["sent"] += len(data)
                time.sleep(max(0, due - time.time()))
            target.sendall(data)
    except OSError:
        pass
    for end in (source, target):
        try:
            end.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def accept(listener):
    try:
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", PORT + 1501))
            for args in ((near, far, True), (far, near, False)):
                threading.Thread(target=pump, args=args, daemon=True).start()
    except OSError:
        pass


listener = socket.create_server(("127.0.0.1", PORT + 1500))
listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
threading.Thread(target=accept, args=(listener,), daemon=True).start()
assert serve().ok
C().many(enc("OBJ.PUT", i, "user", random.randbytes(1000)) for i in range(20_000))
flags = ["--threads", 2] if os.environ.get("CONTROL") else []
backup = spawn(["backup", "s3://backups/x", "--connect", f"127.0.0.1:{PORT}", *flags], "backup.log")
end = time.time() + 230
while backup.poll() is None and time.time() < end:
    time.sleep(1)
verdict(backup.poll() != 0, f"{link['sent'] >> 20} MiB have been sent, and the exit code is {backup.poll()}")
