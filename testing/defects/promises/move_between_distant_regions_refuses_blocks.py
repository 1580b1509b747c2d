"""Clients pipeline two blocks with links at a time, over round trips of 350 ms, while shards move to another home. Nothing fails.
Each handover pauses a shard's writes, and a block is sent only while it has time for all of its round trips. So some are refused.
"""

import random

from cluster import *

start(rtt=350)
healthy()
saved(C(), "LINK.DEFINE", "friend", "INVERSE", "friend")
failed, total, is_moving = [], 0, True


def write(port, first):
    global total
    c, (x, y, z) = C(port), range(first, first + 3)
    block = [("MULTI",), ("LINK.ADD", x, "friend", y), ("LINK.ADD", y, "friend", z), ("LINK.ADD", z, "friend", x), ("EXEC",)]
    while is_moving:
        time.sleep(random.random())
        for reply in pipeline(c, block * 2)[4::5]:
            total += 1
            failed.extend([reply] * isinstance(reply, Err))


writers = [threading.Thread(target=write, args=(ports(f"{'abc'[n % 3]}-follower-1")[0], 10 * n + 1)) for n in range(150)]
for writer in writers:
    writer.start()
time.sleep(6)
before = len(failed)
for region in "abc":
    status, output = admin("reconfigure", "home", region, *range(8))
    assert status == 0, output
is_moving = False
for writer in writers:
    writer.join()
verdict(len(failed) > before, f"{before} blocks failed before the moves, and {len(failed) - before} of {total} during them: {dict(collections.Counter(r.split()[0] for r in failed))}")
