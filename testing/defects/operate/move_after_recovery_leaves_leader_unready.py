"""A cluster has been recovered and repaired, is healthy, and still has its superseded copies. A leader
is added. The leader that gives up shards keeps their replicas, which get no more entries and count
as not current. From then on its /ready gives 503. CONTROL=1 leaves out the recovery.
"""

import http.client
import os
import re
import time

from harness import PORT, verdict
from operator_tools import Nodes, healthy, must, put, tool

nodes = Nodes("abc", 1, "--shards", 6).boot()
put(PORT, range(60), "value")
if not os.environ.get("CONTROL"):
    must(tool("recover", "--restored", "--all", "--accept-loss"))
    assert healthy()
    must(tool("check", "--repair"))
for name in "b-leader-2", "c-leader-2":
    must(tool(*nodes.add(name, "--no-wait")))
    nodes.start(name)
must(tool("reconfigure", "resume"))
put(PORT, range(60), "later")
time.sleep(int(os.environ.get("WAIT", 25)))


def readiness(name):
    connection = http.client.HTTPConnection("127.0.0.1", nodes.port[name] + 1)
    connection.request("GET", "/ready")
    return connection.getresponse().status


unready = [name for name in nodes.port if readiness(name) != 200]
code, status = tool("status")
print("--may-stop a-leader-1 exits with", tool("status", "--may-stop", "a-leader-1")[0])
tool("recover", "--discard", "--accept-loss")
print("healthy once the superseded copies are discarded:", healthy(10))
verdict(
    code or unready,
    f"status exits with {code} {re.findall('^! .*', status, re.M)}, and these are not ready: {unready}",
)
