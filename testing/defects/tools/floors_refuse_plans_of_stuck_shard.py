"""A client with floors has a plan refused, whose one item it can read by itself.

Promise 7: a region that is cut off keeps answering reads without options.

Trigger: region a is cut off. The client reads 40,000 objects that were written there since, and its
follower restarts, so that a second connection answers. With CONTROL=1 it reads 100, and has no floors."""

import os
import time

from clienttools import client, query
from common import cluster, ids_on, ok
from harness import C, enc, fault, verdict

port = cluster("a,b", 2, 2, "--survive", "nothing")["a"]
c = C(port)
ok(c, "LINK.DEFINE", "likes")
(far,) = ids_on(c, lambda _shard, home, _primary: home == b"b", 1)
near = ids_on(c, lambda _shard, home, _primary: home == b"a", 100 if os.environ.get("CONTROL") else 40_000)
ok(c, "LINK.ADD", far, "likes", near[0])
time.sleep(1)
assert fault("isolate", "a")[0] == 0
time.sleep(4)
c.many(enc("OBJ.PUT", id, "t", "x") for id in near)
session = client.Client(f"127.0.0.1:{port}").session()


def read_all():
    for first in range(0, len(near), 1000):
        session.read(*map(query.obj, near[first : first + 1000]))


read_all()
assert fault("kill", "a-follower-1")[0] == 0 and fault("start", "a-follower-1")[0] == 0
time.sleep(5)
read_all()
liked = query.newest(far, "likes", 10)
assert session.get(liked).links, "set-up: the list is empty"
try:
    session.plan(liked)
except client.Unavailable as error:
    verdict(True, f"the plan was refused: {error}")
verdict(False, "the plan was answered")
