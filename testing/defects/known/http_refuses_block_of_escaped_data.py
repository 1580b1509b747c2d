"""Over HTTP, a block of 2 MiB is refused if its data needs JSON's long escapes.

Promise: "A block holds up to 1,000 writes and 4 MiB."

Trigger: no fault. Each control character takes six bytes, so the body exceeds 7 MiB. Letters are the
control."""

import http.client
import json

from harness import PORT, serve, verdict

assert serve().ok


def post(character):
    writes = [
        {"write": "put", "id": str(id), "type": "t", "data": character * (1 << 19)} for id in range(1, 5)
    ]
    connection = http.client.HTTPConnection("127.0.0.1", PORT + 1, timeout=30)
    try:
        connection.request(
            "POST", "/v1/write", json.dumps({"writes": writes}), {"content-type": "application/json"}
        )
        response = connection.getresponse()
        return response.status, response.read()[:200]
    except ConnectionError as error:
        return None, error


control = post("x")
assert control[0] in (200, 429, 504), f"set-up: {control}"
escaped = post("\x01")
verdict(escaped[0] not in (200, 429, 504), f"the block of control characters got {escaped}")
