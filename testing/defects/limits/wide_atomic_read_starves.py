"""With no fault, `ATOMIC` reads of a few hundred objects are refused while a few dozen transfers a second
run among them.

The contract: "With no fault, 99% are answered." The manual's one exception is blocks that write the same
two lists without a pause. Here each block writes two objects that are picked at random, and no object is
written as often as once a second.

Trigger: in the default five regions, 16 clients each make one isolated block at a time. Others read all
the objects with `READ ... ATOMIC`. CONTROL=1 reads ten of them.

Cause: `Session::judge_attempt` (core/follower/src/session/plans/atomic.rs) starts the whole read again
whenever any block is half seen, and the new attempt takes the newest state of every item. Across regions
some block is nearly always half way, so no attempt is ever whole. The follower keeps no older state to go
back to.
"""

import collections
import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import PORT, C, Err, enc, os, verdict
from nodes import put
from regions import start_world

OBJECTS, SECONDS = 300, 30
width = 10 if os.environ.get("CONTROL") else OBJECTS
ports = list(start_world().values())
put(PORT, range(1, OBJECTS + 1), "100")
end = time.time() + 3 + SECONDS


def outcome(reply):
    return reply.split()[0] if isinstance(reply, Err) else "ok"


def transfer(port):
    c, outcomes = C(port), collections.Counter()
    while time.time() < end:
        a, b = random.sample(range(1, OBJECTS + 1), 2)
        c.s.sendall(
            enc("MULTI") + enc("OBJ.PUT", a, "t", 99, "ISOLATED") + enc("OBJ.PUT", b, "t", 101) + enc("EXEC")
        )
        outcomes[outcome([c.read() for _ in range(4)][-1])] += 1
    return outcomes


def audit(port):
    c, outcomes = C(port), collections.Counter()
    time.sleep(3)
    while time.time() < end - 5:
        began = time.time()
        outcomes[
            outcome(c("READ", *[word for id in range(1, width + 1) for word in ("OBJ", id)], "ATOMIC"))
        ] += 1
        time.sleep(max(0, began + 1 - time.time()))
    return outcomes


with ThreadPoolExecutor(32) as pool:
    writes, reads = pool.map(transfer, (ports * 4)[:16]), pool.map(audit, ports)
    writes, reads = sum(writes, collections.Counter()), sum(reads, collections.Counter())
assert writes["ok"] > 10 * SECONDS, f"set-up: too few blocks were made: {writes}"
print(f"blocks: {dict(writes)}, which is {writes['ok'] // (3 + SECONDS)} a second")
verdict(reads["ok"] < 0.99 * reads.total(), f"atomic reads of {width} objects with no fault: {dict(reads)}")
