"""An idle proxy refuses, every time, a legal `MERGE` with a reply of 125 KB, which a follower answers in 0.2
s.

Promise: to a plain client the proxy is a follower's ordinary port, apart from the differences that
docs/use/proxy.md lists, and `OVERLOADED` means that the load is more than the cluster can carry.

Trigger: one client and one command: the newest 100 links of 1,000 friends' lists, whose links have 1,200
bytes of data. LINKS=1000 DATA=100 does the same. CONTROL=1 sends the command to the follower.

Cause: the proxy reads `limit` links of every list, and keeps all the answers until the round is whole.
Beyond MAX_REPLY_BYTES, `shed_rest` (tools/proxy/src/connection/reads.rs) blames the client's unread
replies. A follower merges each list as it comes.
"""

import collections
import random
import time

from harness import PORT, C, Err, enc, os, ready, spawn, timed, verdict
from nodes import connect, saved

LIMIT, DATA = int(os.environ.get("LINKS", 100)), "x" * int(os.environ.get("DATA", 1200))
server = ready(spawn(["serve", "--data", "data", "--port", PORT, "--memory", "1GiB"], "serve.log"))
assert ready(spawn(["proxy", *connect(PORT), "--port", PORT + 100], "proxy.log")).ok
saved(PORT, "LINK.DEFINE", "friends")
saved(PORT, "LINK.DEFINE", "posts")
c = C()
c.many(enc("LINK.ADD", 1, "friends", i) for i in range(1000))
c.many(
    (
        enc(
            "LINK.REPLACE",
            i,
            "posts",
            LIMIT,
            *[w for n in range(LIMIT) for w in (i * 10**6 + n, random.randrange(10**6), DATA)],
        )
        for i in range(1000)
    ),
    batch=10,
)
plan = ("PLAN", "QUIET", "RANGE", 1, "friends", 0, 1000, "MERGE", "@1", "posts", 10**7, 0, LIMIT)


def show(r):
    return r if isinstance(r, Err) else r[1] if isinstance(r[1], Err) else f"{len(r[1])} links"


direct, ms = timed(C(), *plan)
assert show(direct) == f"{LIMIT} links", direct
print(f"follower: {show(direct)} in {ms:.0f} ms")
answers = []
for _ in range(5):
    time.sleep(1)
    answers.append(C(PORT if os.environ.get("CONTROL") else PORT + 100)(*plan))
verdict(any(a != direct for a in answers), str(dict(collections.Counter(map(show, answers)))))
