#!/usr/bin/env python3
"""Usage: disk_writes.py PID BYTES RATE. Reports what the leaders under `liana dev` wrote for a graph of BYTES."""

import re
import sys
import time
from collections import Counter
from pathlib import Path

from probes import cpu_seconds, proc_field

MIB = 1 << 20
KINDS = {"rocksdb:high": "flushes", "rocksdb:low": "compactions"}
OTHER = "write-ahead log"


def leaders_under(pid):
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    children = [Path("/proc", child) for listed in lists for child in listed.read_text().split()]
    return [child for child in children if "-leader-" in (child / "cmdline").read_text()]


def written(leaders):
    """Bytes sent to the block layer, by the kind of thread that wrote them."""
    kinds = Counter()
    for thread in (thread for leader in leaders for thread in (leader / "task").iterdir()):
        kinds[KINDS.get((thread / "comm").read_text().strip(), OTHER)] += proc_field(thread / "io", "write_bytes")
    return kinds


def once_compactions_end(leaders):
    before = None
    while before is None or before["compactions"] != now["compactions"]:
        before = written(leaders)
        time.sleep(6)
        now = written(leaders)
    return now


def main(pid, graph_bytes, rate):
    leaders = leaders_under(pid)
    regions = len({re.search(r"([a-z]+)-leader-", (leader / "cmdline").read_text())[1] for leader in leaders})
    kinds = once_compactions_end(leaders)
    print("MiB for one region:", ", ".join(f"{kind} {size / regions / MIB:.0f}" for kind, size in kinds.items()))
    print(f"Leaders' CPU for one region: {sum(cpu_seconds(leader.name) for leader in leaders) / regions:.1f} s")
    print(f"A leader's peak memory: {max(proc_field(leader / 'status', 'VmHWM') for leader in leaders) / 1024:.0f} MiB")
    print(f"{rate}; {kinds.total() / regions / int(graph_bytes):.2f} bytes written for each byte of the graph")


main(*sys.argv[1:])
