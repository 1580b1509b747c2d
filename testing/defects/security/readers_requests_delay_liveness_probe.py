"""A client with only the `read` role pipelines requests for the metrics on 1,800 HTTP connections to a leader, and reads the responses. One thread serves
them all, and each step of the liveness probe's handshake waits behind them. Kubernetes, with the chart's timeout of 5 s, would restart a healthy leader.
"""

from probes import *
import contextlib, selectors

passwords, nodes, _ = start_secure()
HTTP = PORT + 101
tls = ssl.create_default_context(cafile=CA)
request = b"GET /metrics HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n" % passwords["read"].encode()


def flood():
    held, readable = [], selectors.DefaultSelector()
    for _ in range(1800):
        held.append(tls.wrap_socket(socket.create_connection(("127.0.0.1", HTTP), 5), server_hostname="localhost"))
        held[-1].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        held[-1].sendall(request)
        held[-1].recv(1)
    for s in held:
        with contextlib.suppress(OSError):  # The leader closes a connection that has been idle for 30 s.
            s.sendall(request * 100)
            readable.register(s, selectors.EVENT_READ)
    assert len(readable.get_map()) > 1000, len(readable.get_map())
    flooding.set()
    end = time.time() + 40
    while time.time() < end:
        for key, _ in readable.select(1):
            if not os.read(key.fd, 1 << 20):  # The responses need not be decrypted.
                readable.unregister(key.fd)


flooding = mp.Event()
mp.Process(target=flood, daemon=True).start()
assert flooding.wait(90), "the connections could not be opened"
probes = []
for _ in range(5):
    time.sleep(1)
    (status, _), ms = timed(https, "GET", "/health", None, HTTP)
    probes.append((status, round(ms)))
verdict(any(status != 200 or ms > 5000 for status, ms in probes), f"the probes' statuses and milliseconds were {probes}")
