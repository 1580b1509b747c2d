"""A wide `READ ... ATOMIC` lacks a write that its own connection sent just before it.

Promise 2: a connection's reads without `SESSION` see its earlier writes without `SESSION`, pipelined
ones included.

Trigger: no fault. One pipeline has some hundreds of writes of other ids, a write of the object 1000, and
an atomic read of the cached objects 1 to 1000. The other writes only use up most of the thread's time
slice of 1 ms. CONTROL=1 leaves out `ATOMIC`.

Cause: such a read is run as a plan, whose `is_blocked` lasts for one turn
(core/follower/src/session/plans/mod.rs, `suspend_plan`). `take_turn` (turn.rs) ends a turn after any
batch of 64 items once the slice is over, and the next turn takes the remaining items from the cache.
"""

import random
import time

from cluster import ports, start
from harness import C, Err, enc, os, verdict

start("--shards", 3, "--follower-memory", "64MiB", "--leader-memory", "64MiB", rtt=40)
c = C(ports("a-follower-1")[0])
ids = range(1, 1001)
c.many(enc("OBJ.PUT", i, "t", "x" * 200) for i in ids)
read = enc("READ", *[w for i in ids for w in ("OBJ", i)], *(() if os.environ.get("CONTROL") else ("ATOMIC",)))
missed = total = 0
end = time.time() + 40
for n in range(200):
    if time.time() > end:
        break
    for _ in range(2):
        c.s.sendall(read)
        c.read()
    others = random.randrange(1500)
    c.s.sendall(
        b"".join(enc("OBJ.PUT", 5000 + k, "t", n) for k in range(others))
        + enc("OBJ.PUT", 1000, "t", n)
        + read
    )
    *_, write, reply = [c.read() for _ in range(others + 2)]
    if errors := [it for it in (write, reply, reply[-1]) if isinstance(it, Err)]:
        print(errors[0])
        continue
    total += 1
    if reply[-1][0] < write[1]:
        missed += 1
        if missed < 4:
            print(
                f"after {others} other writes: wrote version {write[1]}, and then read {reply[-1][0]}",
                flush=True,
            )
    time.sleep(0.05)
assert total > 20, "set-up: too few reads were answered"
verdict(missed, f"{missed} of {total} reads lacked the write that preceded them on their connection")
