"""An idle shard refuses a purge that needs no other shard, because 16,384 others are unfinished.

Promise: `OVERLOADED` means that the load is more than the cluster can carry.

Trigger: the lists of 16,384 people are cleared while the shard that orders their links is down. With
CONTROL=1 there is one person less."""

import os
import time

from common import cluster, ids_on, ok
from harness import C, Err, enc, fault, verdict
from restore_scene import orders

c = C(cluster("a,b", 2, 2, "--survive", "nothing")["a"])
ok(c, "LINK.DEFINE", "friend", "INVERSE", "friend")
loner, *people = ids_on(
    c, lambda _shard, home, _primary: home == b"a", 16_385 - bool(os.environ.get("CONTROL"))
)
friends = ids_on(c, lambda _shard, home, _primary: home == b"b", 100, 10**6)
links = ((person, next(it for it in friends if orders(it, person))) for person in people)
c.many(enc("LINK.ADD", person, "friend", friend) for person, friend in links)
assert fault("kill", "b-leader-1")[0] == 0
c.many(enc("LINK.CLEAR", person, "friend", "ONCE", f"clear-{person}") for person in people)
time.sleep(3)
ok(c, "OBJ.PUT", loner, "user", "x")
reply = c("OBJ.PURGE", loner)
verdict(isinstance(reply, Err), f"the next purge got {reply}")
