"""Too many isolated blocks on many shards are not shed in time: those that are admitted are aborted and
answered UNKNOWN, and none is made.

Promise: when a shard is behind with its writes, the excess gets OVERLOADED and not UNKNOWN
(docs/operate/memory.md, CHANGELOG.md), and some commands are shed so that the rest stay fast
(docs/reference/protocol.md, Overload). Trigger: no fault, and no two blocks share an item. On 240 shards,
500 clients each keep one isolated block of 100 new links in flight. Cause: a block is admitted for the
cost of opening it. Its pieces and votes then queue in the outboxes, where nothing is shed. Once they take
3 s, run_timers cancels the attempt, after nearly all its work is done, and the aborts lengthen the queue.

CONTROL=1 sends the same blocks without ISOLATED.
"""

import collections
import time

from flood import flood, start
from harness import PORT, os, verdict
from nodes import saved

SECS, WARM_UP = 30, 10
start(240)
late = [block for block in flood(int(os.environ.get("CLIENTS", 500)), 100, SECS) if block[0] > WARM_UP]
assert late, "set-up: no block was sent"
time.sleep(10)
made = sum(
    saved(PORT, "LINK.COUNT", first, "likes", "FRESH", secs=90)[1]
    for _, first, code in late
    if code in ("OK", "UNKNOWN")
)
codes = collections.Counter(code for *_, code in late)
verdict(
    codes["OK"] <= codes["UNKNOWN"] / 4,
    f"of the {len(late)} blocks of the last {SECS - WARM_UP} s, {made} were made; replies {dict(codes)}",
)
