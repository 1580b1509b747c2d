"""400 clients keep sending small writes through a proxy, whose bound is twice its --memory and 128 MiB."""

import selectors
import socket
import time

from harness import PORT, enc, mem, ready, serve, spawn, verdict

MEMORY_MIB = 128
assert serve().ok
flags = ["--connect", f"127.0.0.1:{PORT}", "--port", PORT + 100, "--memory", f"{MEMORY_MIB}MiB"]
proxy = ready(spawn(["proxy", *flags], "proxy.log"))
assert proxy.ok, proxy.log()
burst = memoryview(b"".join(enc("OBJ.UPDATE", id, "x" * 10) for id in range(900)))
clients = selectors.DefaultSelector()


def connect() -> None:
    client = socket.create_connection(("127.0.0.1", PORT + 100))
    client.setblocking(False)
    clients.register(client, selectors.EVENT_WRITE, [client, 0])


for _ in range(400):
    connect()
closed, end = 0, time.time() + 8
while time.time() < end:
    for key, _ in clients.select(0.1):
        client, sent = key.data
        try:
            key.data[1] = (sent + client.send(burst[sent:])) % len(burst)
        except BlockingIOError:
            pass
        except OSError:
            clients.unregister(client)
            client.close()
            closed += 1
            connect()
assert closed, "the proxy's memory was never full"
verdict(mem(proxy.pid) > 2 * MEMORY_MIB + 128, f"the proxy peaked at {mem(proxy.pid)} MiB")
