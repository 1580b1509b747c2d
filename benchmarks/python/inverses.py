#!/usr/bin/env python3
"""One run of inverses.sh. Arguments: the port, and the leaders' pids. Prints the leaders' CPU, idle and for a link."""

import os
import random
import sys
import time

from open_loop import has_result, offer, offer_together
from probes import cpu_seconds

port, leaders = int(sys.argv[1]), [int(pid) for pid in sys.argv[2:]]
RATE, SECONDS = int(os.environ.get("RATE", 10_000)), int(os.environ.get("SECONDS_EACH", 6))
USERS, WRITERS = 200_000, 2


def leaders_cpu():
    return sum(map(cpu_seconds, leaders))


def cost_of_a_link(kind, rate, idle):
    """Returns the CPU time in µs, beyond what the idle leaders would have used. Popular users get more links."""
    pairs = set()
    while len(pairs) < rate * SECONDS:
        pairs.add((random.randrange(USERS), USERS + int(USERS * random.random() ** 3)))
    commands = [b"LINK.ADD %d %s %d\r\n" % (id1, kind, id2) for id1, id2 in pairs]
    streams = [("links", port, commands[n::WRITERS], rate / WRITERS, has_result(1)) for n in range(WRITERS)]
    began, cpu = time.monotonic(), leaders_cpu()
    result = offer_together(streams)["links"]
    # The outboxes are emptied a moment after the last answer.
    time.sleep(1)
    used = leaders_cpu() - cpu - idle * (time.monotonic() - began)
    saved = len(result.latencies)
    print(f"{kind.decode()}: {saved / result.offered:.1%} saved, p50 {result.quantile(0.5):.1f} ms", file=sys.stderr)
    assert saved >= 0.99 * result.offered, "the cluster did not keep up; try a lower RATE"
    return 1e6 * used / saved


offer(port, [b"LINK.DEFINE plain\r\n", b"LINK.DEFINE follows INVERSE followers\r\n"], None, lambda *_: True)
time.sleep(2)
before = leaders_cpu()
time.sleep(3)
idle = (leaders_cpu() - before) / 3
# A link with an inverse changes two lists, so it is compared with twice as many plain links.
print(f"{idle:.2f} {cost_of_a_link(b'plain', 2 * RATE, idle):.1f} {cost_of_a_link(b'follows', RATE, idle):.1f}")
