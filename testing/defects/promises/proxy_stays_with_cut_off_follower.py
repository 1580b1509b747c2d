"""A client of a proxy pipelines a write and a read of the feed, 6 s after its follower was cut off."""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import healthy, must, pipeline, start
from harness import PORT, C, Err, ready, spawn, verdict

start("--followers", 2, "--shards", 12)
healthy()
proxy = ready(spawn(["proxy", "--connect", f"127.0.0.1:{PORT + 1}", "--port", PORT + 100], "proxy.log"), 30)
assert proxy.ok, proxy.log()
clients = {id: C(PORT + 100) for id in range(1, 17)}


def write_error(id: int) -> str | None:
    reply = pipeline(clients[id], [("OBJ.PUT", id, "post", "x"), ("XREAD", "STREAMS", "changes:0", "$")])[0]
    return str(reply) if isinstance(reply, Err) else None


with ThreadPoolExecutor(len(clients)) as pool:
    assert not any(list(pool.map(write_error, clients)))
    must("isolate", "a-follower-1")
    time.sleep(6)
    errors = [error for error in pool.map(write_error, clients) if error]
verdict(bool(errors), f"{len(errors)} of {len(clients)} writes failed: {errors[:1]}")
