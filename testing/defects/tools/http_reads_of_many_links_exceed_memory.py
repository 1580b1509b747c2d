"""A few HTTP clients that read many small links take a follower past its `--memory` and its margin, and wait
over 5 s for their answers.

Trigger: no fault. Twelve connections (eight suffice) repeat a legal `POST /v1/read` of a million links,
whose response has 48 MB. CONTROL=1 sends the same `READ` over the Redis protocol.
"""

import collections
import http
import json
import multiprocessing
import socket
import time

from client_programs import CONTROL, start
from harness import PORT, C, enc, mem, os, pid, verdict
from nodes import saved

MEMORY, ALLOWED, CONNECTIONS = 64, 64 + 512, int(os.environ.get("CONNECTIONS", 12))
follower = start("--followers", 1, "--survive", "nothing", regions="a", memory=f"{MEMORY}MiB")["a-follower-1"]
saved(PORT, "LINK.DEFINE", "l")
C().many(enc("LINK.ADD", 1, "l", id2) for id2 in range(1, 10001))
body = json.dumps({"items": [{"read": "range", "id1": "1", "type": "l", "limit": 10000}] * 100})


def over_http():
    connection = http.client.HTTPConnection("127.0.0.1", follower["http_port"], timeout=60)
    began = time.time()
    connection.request("POST", "/v1/read", body, {"content-type": "application/json"})
    response = connection.getresponse()
    waited = time.time() - began
    response.read()
    return response.status, waited


def over_resp():
    with socket.create_connection(("127.0.0.1", PORT), 60) as connection:
        began = time.time()
        connection.sendall(enc("READ", *["RANGE", 1, "l", 0, 10000] * 100) + enc("QUIT"))
        size = sum(map(len, iter(lambda: connection.recv(1 << 20), b"")))
        return 200 if size > 20 << 20 else 429, time.time() - began


def client(end):
    results = []
    while time.time() < end:
        try:
            results.append(over_resp() if CONTROL else over_http())
        except (OSError, http.client.HTTPException):
            results.append(("closed", 0))
        time.sleep(0.2)
    return results


with multiprocessing.Pool(CONNECTIONS) as pool:
    results = sum(pool.map(client, [time.time() + 25] * CONNECTIONS), [])
statuses, peak = dict(collections.Counter(status for status, _ in results)), mem(pid("a-follower-1"))
assert statuses.get(200), statuses
longest = max(it for _, it in results)
verdict(
    peak > ALLOWED or longest > 7,
    f"the follower took {peak} MiB, where {ALLOWED} are allowed; "
    f"the longest wait was {longest:.1f} s; {statuses}",
)
