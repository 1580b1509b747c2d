"""One of three followers is cut off, and refuses a `FRESH` read too late for the proxy to ask another."""

from cluster import admin, healthy, must, pipeline, start
from harness import PORT, C, Err, ready, spawn, verdict

start("--followers", 3, "--shards", 3, rtt=280)
healthy()
proxy = ready(spawn(["proxy", "--connect", f"127.0.0.1:{PORT}", "--port", PORT + 100], "proxy.log"), 30)
assert proxy.ok, proxy.log()
client, reads = C(PORT + 100), [("OBJ.GET", id, "FRESH") for id in range(1, 31)]
assert not any(isinstance(reply, Err) for reply in pipeline(client, reads)), admin("status")
must("isolate", "a-follower-2")
failed = [reply for reply in pipeline(client, reads) if isinstance(reply, Err)]
verdict(bool(failed), f"{len(failed)} of {len(reads)} reads failed: {failed[:1]}")
