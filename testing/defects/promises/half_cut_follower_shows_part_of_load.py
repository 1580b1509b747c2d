"""A follower has cached some empty lists, and reaches only one leader while a bulk load fills them."""

from cluster import admin, healthy, must, pipeline, start
from harness import PORT, TMP, C, Err, verdict

start("--leaders", 2, "--shards", 12)
healthy()
client, ids = C(), range(1, 101)
assert client("LINK.DEFINE", "saw") in ("OK", b"OK")
reads = [("LINK.COUNT", id, "saw") for id in ids]
assert {reply[1] for reply in pipeline(client, reads)} == {0}
with open(f"{TMP}/saw.csv", "w") as file:
    file.write("id1,id2\n" + "".join(f"{id},1\n" for id in ids))
for target in ("a-leader-2", "b", "c"):
    must("cut", target, "a-follower-1")
    must("cut", "a-follower-1", target)
status, output = admin(
    "import", "--bulk", "--ignore-absent", "--links", "saw", f"{TMP}/saw.csv", port=PORT + 1
)
assert status == 0, output
counts = [reply[1] for reply in pipeline(client, reads) if not isinstance(reply, Err)]
verdict(
    len(set(counts)) > 1, f"{counts.count(1)} lists have their loaded link, and {counts.count(0)} lack it"
)
