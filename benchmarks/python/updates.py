#!/usr/bin/env python3
"""The load of updates.sh. Arguments: the port, the leader's pid, and the file in which its reads are counted."""

import os
import random
import struct
import sys

from open_loop import has_result, offer_together
from probes import cpu_seconds

port, leader, count_file = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
OBJECTS, SECONDS = int(os.environ.get("OBJECTS", 2_000_000)), int(os.environ.get("SECONDS_EACH", 8))
RATES = [int(rate) for rate in os.environ.get("RATES", "4000 15000 30000 60000 80000 100000").split()]
WRITERS, MISSES_PER_SECOND = 4, 2000


def data(id):
    """Returns data that does not compress, and that starts with its object's id so that a read can be checked."""
    return b"%d:%0160x" % (id, random.getrandbits(640))


def is_own_data(command, reply):
    return reply[-1].startswith(command.split()[1] + b":")


def disk_reads():
    with open(count_file, "rb") as file:
        return struct.unpack("Q", file.read())[0]


def load():
    def puts(first):
        return [b"OBJ.PUT %d post %s\r\n" % (id, data(id)) for id in range(first, OBJECTS, WRITERS)]

    result = offer_together([("puts", port, puts(n), None, has_result(1)) for n in range(WRITERS)])["puts"]
    assert len(result.latencies) == OBJECTS, "the load failed"


def is_sustained(rate):
    ids = lambda count: (random.randrange(OBJECTS) for _ in range(count))
    updates = lambda: [b"OBJ.UPDATE %d %s\r\n" % (id, data(id)) for id in ids(rate * SECONDS // WRITERS)]
    gets = [b"OBJ.GET %d\r\n" % id for id in ids(MISSES_PER_SECOND * SECONDS)]
    streams = [("updates", port, updates(), rate / WRITERS, has_result(1)) for _ in range(WRITERS)]
    cpu, reads = cpu_seconds(leader), disk_reads()
    totals = offer_together([*streams, ("misses", port, gets, MISSES_PER_SECOND, is_own_data)])
    writes, misses = totals["updates"], totals["misses"]
    print(
        f"{rate}/s: {len(writes.latencies) / writes.offered:.1%} saved,",
        f"p50 {writes.quantile(0.5):.1f} ms, p99.9 {writes.quantile(0.999):.0f} ms;",
        f"misses p50 {misses.quantile(0.5):.1f} ms, {misses.share_within(100):.2%} within 100 ms;",
        f"{1e6 * (cpu_seconds(leader) - cpu) / writes.offered:.1f} µs of the leader's CPU and",
        f"{(disk_reads() - reads) / writes.offered:.2f} disk reads for each update",
        flush=True,
    )
    return writes.share_within(500) >= 0.999 and misses.share_within(100) >= 0.999


load()
best, failures = 0, 0
for rate in RATES:
    if is_sustained(rate):
        best = rate
    elif (failures := failures + 1) == 2:
        break
print(f"{best} updates/s, with 99.9% of them saved within 500 ms and 99.9% of misses answered within 100 ms")
