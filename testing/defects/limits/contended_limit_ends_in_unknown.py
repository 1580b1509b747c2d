"""Many clients add to one list with `LIMIT`, and hundreds get `UNKNOWN` from a healthy, mostly idle cluster.

Promise: an isolated block that cannot get its turn is `UNAVAILABLE` after 2.5 s
(docs/reference/protocol.md), and excess writes get `OVERLOADED`, not `UNKNOWN` (CHANGELOG.md).

Trigger: three regions, 20 ms apart, and no fault. 500 blocking clients join one group without a pause:
`LINK.ADD 77 members ID LIMIT n`, on a type with an inverse. CONTROL=1 gives each client a group of its
own.

Cause, by reading, and not confirmed: MAX_WAIT (2.5 s, core/model/src/replication/isolation.rs) counts
from a piece's arrival at its shard, and not from the command's arrival. A follower holds writes back,
since lock waits look like a queue to `ShardWindow`, and then sends them with as little as 2.4 s left
(`is_too_late`, `PendingWrite::new`). Such a block outlives the follower's deadline. 250 clients got no
`UNKNOWN`.
"""

import asyncio
import collections
import json
import random
import resource
import time

from harness import PORT, enc, os, pid, ready, spawn, verdict
from nodes import saved

CLIENTS, SECONDS = int(os.environ.get("CLIENTS", 500)), 30
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
json.dump([[0, 20, 20], [20, 0, 20], [20, 20, 0]], open("rtt.json", "w"))
cluster = ready(
    spawn(
        [
            "dev",
            "--dir",
            "dev",
            "--port",
            PORT,
            "--regions",
            "a,b,c",
            "--rtt",
            "rtt.json",
            "--followers",
            1,
            "--threads",
            1,
        ],
        "dev.log",
    )
)
assert cluster.ok, cluster.log()
saved(PORT, "LINK.DEFINE", "members", "INVERSE", "groups")
counts = collections.Counter()


async def client(k, end):
    await asyncio.sleep(k / CLIENTS)
    reader, writer = await asyncio.open_connection("127.0.0.1", PORT)
    while time.time() < end:
        writer.write(
            enc(
                "LINK.ADD",
                1000 + k if os.environ.get("CONTROL") else 77,
                "members",
                random.getrandbits(50),
                "LIMIT",
                10**9,
            )
        )
        line = await reader.readline()
        if line.startswith(b"*"):
            [await reader.readline() for _ in range(4)]
        counts["ok" if line.startswith(b"*") else line[1:].split()[0].decode()] += 1


async def main():
    await asyncio.gather(*(client(k, time.time() + SECONDS) for k in range(CLIENTS)))


def ticks():
    return max(
        sum(map(int, open(f"/proc/{pid(r + '-leader-1')}/stat").read().rsplit(")")[1].split()[11:13]))
        for r in "abc"
    )


before, began = ticks(), time.time()
asyncio.run(main())
verdict(
    counts["UNKNOWN"] > 10,
    f"{dict(counts)} with no fault; the busiest leader used "
    f"{(ticks() - before) / (time.time() - began):.0f}% of a core",
)
