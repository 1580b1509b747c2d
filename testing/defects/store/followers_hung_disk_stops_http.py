"""A follower's disk hangs, and the cluster config changes.

The follower saves the config on the thread that serves HTTP, so no request over HTTP is answered until
the disk works again, although its Redis port goes on serving.
"""

import http.client
import threading

from cluster import Cluster, until
from failing_disk import SYNC, FailingDisk
from harness import PORT, TMP, C, verdict


def is_answered(path: str) -> bool:
    connection = http.client.HTTPConnection("127.0.0.1", PORT + 1, timeout=5)
    connection.request("GET", path)
    try:
        return connection.getresponse().status == 200
    except TimeoutError:
        return False


disk = FailingDisk(f"{TMP}/a-follower-1")
environments = {"a-follower-1": disk.env}
c = Cluster(["a"], 3, "--survive", "node", "--shards", 6, env=lambda name: environments.get(name, {})).boot()
assert c.healthy()
client, paths = C(), ["/v1/objects/1", "/serving"]
assert client("OBJ.PUT", 1, "t", "data")[0] == 1 and all(map(is_answered, paths))
disk.hang(SYNC)
threading.Thread(target=c.tool, args=("reconfigure", "repair-after", "10m"), daemon=True).start()
assert until(lambda: disk.failures_left() < 10**9, 20), "no sync hangs"
assert client("OBJ.GET", 1, "FRESH")[2] == b"data"
unanswered = [path for path in paths if not is_answered(path)]
disk.heal()
verdict(unanswered, f"{len(unanswered)} of {len(paths)} requests over HTTP had no answer in 5 s")
