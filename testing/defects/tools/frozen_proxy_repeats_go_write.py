"""A `liana proxy` that wakes from a long freeze makes the Go client's write a second time, over a newer
acknowledged one.

Promise: every write of Liana's clients "goes under a lease, so it takes effect at most once"
(clients/README.md), and a connection to the proxy has a follower's promises (docs/use/proxy.md). A
follower that wakes from such a freeze makes no write that has waited in its sockets.

Trigger: the proxy is stopped, with a write unread in its socket. The client reports `ErrUnknown`, and the
program repeats the write with that key through another proxy, as the README advises, and then writes a
newer value. The first proxy is resumed after 15 minutes. CONTROL=1 resumes it after one.

Cause: the Go client sends no `CLIENT LEASE` (clients/go/client.go, `NewClient`). And the proxy, unlike a
follower, does not notice its own freeze: it dates a command by when it reads it
(tools/proxy/src/connection/input.rs, `note_received`), and sends it under a new lease of its own.
go_write_is_made_twice.py and frozen_proxy_repeats_once_write.py show each cause alone.
"""

import atexit
import json
import subprocess

from harness import PORT, serve
from long_wait import ENV, freeze, go_driver, judge, wait
from proxies import PROXY, proxy

driver = go_driver()
assert serve(env=ENV).ok
frozen, _ = proxy(PORT, env=ENV, start_new_session=True), proxy(PORT, port=PROXY + 1, env=ENV)


def go_client(port):
    process = subprocess.Popen(
        [driver, f"127.0.0.1:{port}"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    atexit.register(process.kill)

    def put(value, **more):
        print(
            json.dumps({"token": "", "call": "put_object", "id": "1", "type": "t", "data": value, **more}),
            file=process.stdin,
            flush=True,
        )
        return json.loads(process.stdout.readline())

    return put


first, second = go_client(PROXY), go_client(PROXY + 1)
assert "value" in first("first")
resume = freeze(frozen)
failure = first("old", once="key")
# A client that waits for a lease knows that it has sent nothing.
assert failure.get("error") in ("UNKNOWN", "UNAVAILABLE"), failure
assert "value" in second("old", once="key") and "value" in second("new")
wait()
judge(resume)
