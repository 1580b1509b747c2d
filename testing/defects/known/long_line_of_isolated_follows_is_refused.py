"""A pipeline of isolated blocks that each add a link with an inverse and raise a counter is partly refused.

Promise: `UNAVAILABLE` means that nodes cannot be reached, and `OVERLOADED` that the load is too much.

Trigger: no fault and no other load. Three regions are 80 ms apart. With CONTROL=1 the blocks are plain."""

import json
import os
from collections import Counter

from harness import PORT, TMP, C, Err, dev, enc, verdict
from nodes import saved

BLOCKS, USER = 300, 1
OPTIONS = [] if os.environ.get("CONTROL") else ["ISOLATED"]
with open(f"{TMP}/rtt.json", "w") as file:
    json.dump([[80 * (x != y) for x in "abc"] for y in "abc"], file)
dev("--regions", "a,b,c", "--rtt", f"{TMP}/rtt.json", "--shards", 6)
saved(PORT, "LINK.DEFINE", "follows", "INVERSE", "followed_by")
saved(PORT, "LINK.DEFINE", "tally")
c = C()
for other in range(1000, 1000 + BLOCKS):
    check = enc("LINK.CHECK", USER, "followed_by", other, "ABSENT")
    count = enc("LINK.INCR", USER, "tally", 0, 1, *OPTIONS)
    c.s.sendall(enc("MULTI") + check + enc("LINK.ADD", USER, "follows", other) + count + enc("EXEC"))
replies = [[c.read() for _ in range(5)][-1] for _ in range(BLOCKS)]
errors = Counter(reply.split()[0] for reply in replies if isinstance(reply, Err))
assert not errors.keys() & {"ERR", "EXECABORT", "CONFLICT"}, f"set-up: {errors}"
verdict(errors, f"of {BLOCKS} blocks, these failed: {dict(errors)}")
