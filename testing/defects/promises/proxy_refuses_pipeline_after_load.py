"""A proxy learns of a bulk load during a pipeline, of which a cut-off follower has answered a part."""

from cluster import admin, healthy, must, pipeline, start
from harness import PORT, TMP, C, Err, ready, spawn, verdict

start("--followers", 2, "--shards", 12)
healthy()
assert C()("LINK.DEFINE", "saw") in ("OK", b"OK")
proxy = ready(spawn(["proxy", "--connect", f"127.0.0.1:{PORT + 1}", "--port", PORT + 100], "proxy.log"), 30)
assert proxy.ok, proxy.log()
client, ids = C(PORT + 100), range(1, 101)
reads = [("LINK.COUNT", id, "saw") for id in ids]
assert {reply[1] for reply in pipeline(C(), reads) + pipeline(client, reads)} == {0}
with open(f"{TMP}/saw.csv", "w") as file:
    file.write("id1,id2\n" + "".join(f"{id},1\n" for id in ids))
must("isolate", "a-follower-1")
status, output = admin(
    "import", "--bulk", "--ignore-absent", "--links", "saw", f"{TMP}/saw.csv", port=PORT + 1
)
assert status == 0, output
errors = [reply for reply in pipeline(client, reads) if isinstance(reply, Err)]
verdict(bool(errors), f"{len(errors)} of {len(reads)} reads failed: {set(errors)}")
