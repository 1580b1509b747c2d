"""With no fault, the second of two pipelined isolated blocks ends in `UNKNOWN` if its objects are contended.

The contract: "A block that cannot get its turn in time is `UNAVAILABLE`". `UNKNOWN` means that the
follower got no answer, and a healthy cluster with spare capacity gives none (G31).

Trigger: in the default five regions, 15 clients each send two isolated blocks together, each on three of
eight objects. CONTROL=1 sends them one after the other.

Cause, by reading: `PendingWrite::new` (core/follower/src/writes/pending.rs) sends a block that has waited
for its connection's earlier one if there is time for its round trips. The shard then lets it wait for
locks for a full `MAX_WAIT` of 2.5 s (core/state/src/isolation/timers.rs), so the follower's deadline
passes before the refusal or the commit.
"""

import collections
import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import C, Err, enc, os, verdict
from regions import start_world

DEPTH, SECONDS = 1 if os.environ.get("CONTROL") else 2, 45
ports = list(start_world().values())
end = time.time() + SECONDS


def block():
    return (
        enc("MULTI")
        + b"".join(enc("OBJ.PUT", id, "t", "x", "ISOLATED") for id in random.sample(range(1, 9), 3))
        + enc("EXEC")
    )


def client(port):
    c, outcomes = C(port), collections.Counter()
    while time.time() < end:
        c.s.sendall(b"".join(block() for _ in range(DEPTH)))
        for _ in range(DEPTH):
            reply = [c.read() for _ in range(5)][-1]
            outcomes[reply.split()[0] if isinstance(reply, Err) else "ok"] += 1
    return outcomes


with ThreadPoolExecutor(15) as pool:
    outcomes = sum(pool.map(client, ports * 3), collections.Counter())
assert outcomes["ok"], outcomes
verdict(outcomes["UNKNOWN"], f"isolated blocks, {DEPTH} at a time, with no fault: {dict(outcomes)}")
