"""Another client's write waits for a distant region, because a connection pipelines plain blocks.

Promise: only the contract's conditions isolate a block, and other writes never wait for a plain one.

Trigger: no fault. A pipeline of guarded follows raises one counter, so its later blocks are made as isolated
ones. A write of that counter needs no other region. With CONTROL=1 the blocks are sent one by one."""

import json
import os
import threading

from harness import PORT, TMP, C, Err, dev, enc, timed, verdict
from nodes import saved

RTT = 400
with open(f"{TMP}/rtt.json", "w") as file:
    json.dump([[RTT * (x != y) for x in "abc"] for y in "abc"], file)
dev("--regions", "a,b,c", "--rtt", f"{TMP}/rtt.json", "--shards", 3, "--survive", "nothing")
saved(PORT, "LINK.DEFINE", "follows", "INVERSE", "followed_by")
saved(PORT, "LINK.DEFINE", "tally")
c = C()
user = next(id for id in range(1, 1000) if c("LOCATE", id)[1] == b"a")
blocks = [
    enc("MULTI")
    + enc("LINK.CHECK", user, "followed_by", other, "ABSENT")
    + enc("LINK.ADD", user, "follows", other)
    + enc("LINK.INCR", user, "tally", 0, 1)
    + enc("EXEC")
    for other in range(1000, 1040)
]


def follow():
    follower = C()
    for batch in [[block] for block in blocks] if os.environ.get("CONTROL") else [blocks]:
        follower.s.sendall(b"".join(batch))
        [follower.read() for _ in range(5 * len(batch))]


following, longest = threading.Thread(target=follow), 0
following.start()
while following.is_alive():
    reply, took = timed(c, "LINK.INCR", user, "tally", 0, 1)
    assert not (isinstance(reply, Err) and reply.startswith("ERR")), f"set-up: {reply}"
    longest = max(longest, took)
verdict(
    longest > RTT * 0.75,
    f"a local write took up to {longest:.0f} ms, and the other regions are {RTT} ms away",
)
