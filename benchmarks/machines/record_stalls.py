#!/usr/bin/env python3
"""record_stalls.py START SECONDS prints, as JSON, how this machine stalled from that Unix time.

A probe on each core only sleeps, at real-time priority, so whatever wakes it late is the host and not Liana. The
kernel's steal time covers the stalls that are too short for the probes.
"""

import json
import os
import sys
import time
from multiprocessing import Pool
from pathlib import Path

SLEEP = 0.01
SHORTEST_STALL = 0.02


def sleep_until(unix_time):
    time.sleep(max(0, unix_time - time.time()))


def probe(core, start, end):
    """Returns the Unix time and the milliseconds of each stall of one core."""
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    sleep_until(start)
    stalls = []
    while (before := time.time()) < end:
        time.sleep(SLEEP)
        if (late := time.time() - before - SLEEP) >= SHORTEST_STALL:
            stalls.append((round(before, 2), round(late * 1000)))
    return stalls


def cpu_ticks():
    """Returns the machine's idle, stolen and total ticks."""
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    return ticks[3] + ticks[4], ticks[7], sum(ticks)


def packets():
    """Returns how many packets the machine's busiest interface other than loopback has received and sent."""
    interfaces = [path for path in Path("/sys/class/net").glob("*/statistics") if path.parent.name != "lo"]
    return max(sum(int((path / f"{way}_packets").read_text()) for way in ("rx", "tx")) for path in interfaces)


def tcp_timeouts():
    """Returns how many retransmission timeouts there have been. They show stalls of the network, which the probes miss."""
    names, values = (line.split() for line in Path("/proc/net/netstat").read_text().splitlines()[:2])
    return int(values[names.index("TCPTimeouts")])


def main():
    start, seconds = map(int, sys.argv[1:])
    cores = os.sched_getaffinity(0)
    with Pool(len(cores)) as pool:
        probes = pool.starmap_async(probe, [(core, start, start + seconds) for core in cores], chunksize=1)
        sleep_until(start)
        before, packets_before, timeouts_before = cpu_ticks(), packets(), tcp_timeouts()
        stalls = sorted(stall for of_core in probes.get() for stall in of_core)
    idle, stolen, total = (after - earlier for after, earlier in zip(cpu_ticks(), before, strict=True))
    record = {
        "cores": len(cores),
        "busy": round(1 - (idle + stolen) / total, 3),
        "stolen": round(stolen / total, 3),
        "packets_per_s": (packets() - packets_before) // seconds,
        "tcp_timeouts": tcp_timeouts() - timeouts_before,
        "stalls": stalls,
    }
    print(json.dumps(record))


if __name__ == "__main__":
    main()
