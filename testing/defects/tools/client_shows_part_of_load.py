"""A follower of the Python client has cached some empty lists, and misses the load that fills them."""

from clienttools import client, query
from harness import PORT, TMP, C, verdict
from promises.cluster import admin, healthy, must, pipeline, start

start("--followers", 2, "--shards", 12)
healthy()
graph, ids = client.Client(f"127.0.0.1:{PORT + 1}"), range(1, 101)
graph.define_link("saw")
reads = [query.count(id, "saw") for id in ids]
assert {answer.count for answer in graph.session().read(*reads)} == {0}
pipeline(C(), [("LINK.COUNT", id, "saw") for id in ids])
with open(f"{TMP}/saw.csv", "w") as file:
    file.write("id1,id2\n" + "".join(f"{id},1\n" for id in ids))
must("isolate", "a-follower-1")
status, output = admin(
    "import", "--bulk", "--ignore-absent", "--links", "saw", f"{TMP}/saw.csv", port=PORT + 1
)
assert status == 0, output
counts = [answer.count for answer in graph.session().read(*reads)]
verdict(set(counts) != {1}, f"{counts.count(1)} lists have their link, and {counts.count(0)} lack it")
