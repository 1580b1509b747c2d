"""An idle follower always refuses a MERGE whose reply would have 40 MB, although a reply may have 64 MiB and
--max-replies is 96 MiB.

Promises: OV-1 and PL-7 (OVERLOADED means too much load; a plan's items get it "once its reply has reached
--max-replies"). Trigger: no fault or other client. Five lists have 10,000 links of 4,000 bytes, and the
limit is 10,000. The control merges one of the lists, for a reply of the same size. Cause:
`Merge::offer_list` (core/plan/src/merge.rs) prunes only at twice the limit, and `deliver_to_plan`
(core/follower/src/session/plans/mod.rs) adds those candidates and the next list's whole answer together
against --max-replies.
"""

import collections
import os
import random
import time

from harness import C, Err, enc, serve, verdict

LISTS, TOP = 1 if os.environ.get("CONTROL") else 5, 2**63 - 1
assert serve(None, "--threads", 2).ok
client = C()
assert client("LINK.DEFINE", "posts") == client("LINK.DEFINE", "follows") == "OK"
client.many(
    (
        enc("LINK.ADD", id, "posts", 10 * n + id, "TIME", random.randrange(10**6), "DATA", os.urandom(4000))
        for id in range(1, 6)
        for n in range(10_000)
    ),
    200,
)
client.many(enc("LINK.ADD", 9, "follows", id) for id in range(1, LISTS + 1))
time.sleep(5)
outcomes = collections.Counter()
for _ in range(5):
    reply = C()("PLAN", "QUIET", "RANGE", 9, "follows", 0, 10, "MERGE", "@1", "posts", TOP, TOP, 10_000)
    merged = reply if isinstance(reply, Err) else reply[1]
    outcomes[str(merged) if isinstance(merged, Err) else f"{len(merged)} links"] += 1
    time.sleep(1)
verdict(
    set(outcomes) != {"10000 links"}, f"five merges of {LISTS} lists on an idle server gave {dict(outcomes)}"
)
