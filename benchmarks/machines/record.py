#!/usr/bin/env python3
"""record.py RESULTS [HOST:PORT] prints a line of JSON each second, with this machine's counters.

They are the kernel's, those of the programs that have a file in RESULTS/pids, and the metrics of the node at
that address. A line has only the values that have changed. Each machine records itself, because reading
hundreds of nodes from one place takes seconds and stalls the reader.
"""

import json
import os
import re
import sys
import time
import urllib.request
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
METRICS = re.compile(
    r"^liana_((?:(?:late_|store_|store_blocking_)?reads|writes|fills|shed|errors|hedged_misses"
    r"|store_write_stalls|slow_leader_failovers)_total|(?:read|write|command|store_operation)_duration_seconds_(?:sum|count)"
    r"|event_loop_delay_seconds_(?:sum|count)|scheduling_delay_seconds|peer_connections"
    r"|store_bytes|lag_seconds|controller_(?:slow_nodes|moving_shards))(\S*) (\S+)$",
    re.MULTILINE,
)


def read(path: str | Path) -> str:
    return Path(path).read_text()


def machine() -> dict[str, float]:
    _, _, _, idle, io_wait, _, _, stolen = (int(it) for it in read("/proc/stat").split()[1:9])
    interfaces = [it for it in Path("/sys/class/net").glob("*/statistics") if it.parent.name != "lo"]

    def busiest_interface(unit: str) -> int:
        sums = (int(read(it / f"rx_{unit}")) + int(read(it / f"tx_{unit}")) for it in interfaces)
        return max(sums, default=0)

    disks = [read(it).split() for it in Path("/sys/block").glob("*/stat") if (it.parent / "device").exists()]
    names, values = (line.split() for line in read("/proc/net/netstat").splitlines()[:2])
    return {
        "idle": idle / TICKS_PER_SECOND,
        "io_wait": io_wait / TICKS_PER_SECOND,
        "stolen": stolen / TICKS_PER_SECOND,
        "packets": busiest_interface("packets"),
        "bytes": busiest_interface("bytes"),
        "disk_reads": sum(int(it[0]) for it in disks),
        "disk_read_wait": sum(int(it[3]) for it in disks) / 1000,
        "disk_read": sum(int(it[2]) for it in disks) * 512,
        "disk_written": sum(int(it[6]) for it in disks) * 512,
        "disk_busy": sum(int(it[9]) for it in disks) / 1000,
        "tcp_timeouts": int(values[names.index("TCPTimeouts")]),
    }


def process(pid: int) -> dict[str, float]:
    """Its seconds in its own code, in the kernel, and without a core, and those of each kind of thread."""
    user, kernel = read(f"/proc/{pid}/stat").rsplit(") ", 1)[1].split()[11:13]
    counts = defaultdict(float, user=int(user) / TICKS_PER_SECOND, kernel=int(kernel) / TICKS_PER_SECOND)
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            kind = read(thread / "comm").strip().rstrip("-0123456789")
            ran, queued, switches = map(int, read(thread / "schedstat").split())
            counts["queued"] += queued / 1e9
            # Compactions and io_uring have threads that end, so they count as what remains of the total.
            if kind != "rocksdb:low" and not kind.startswith("iou"):
                counts[f"thread_{kind}"] += ran / 1e9
                counts[f"switches_{kind}"] += switches
    return counts


class Programs:
    """Adds up the processes of each kind, such as `proxy-0` and `proxy-1`, even after they have ended."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.processes: dict[tuple[str, int], dict[str, float]] = {}

    def counters(self) -> dict[str, float]:
        for file in self.folder.iterdir():
            try:
                pid = int(read(file))
                self.processes[file.name.partition("-")[0], pid] = process(pid)
            except (OSError, ValueError):
                continue
        totals: Counter[str] = Counter()
        for (kind, _), seconds in self.processes.items():
            totals.update({f"{kind}_{name}": value for name, value in seconds.items()})
        return dict(totals)


def node(address: str) -> dict[str, float]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{address}/metrics", timeout=0.8) as reply:
            text = reply.read().decode()
    except OSError:
        return {}
    return {name + labels.replace('"', ""): float(value) for name, labels, value in METRICS.findall(text)}


def main() -> None:
    results, *addresses = sys.argv[1:]
    programs, last = Programs(Path(results, "pids")), {"": 0.0}
    while True:
        time.sleep(1 - time.time() % 1)
        values = {"time": time.time()} | machine() | programs.counters()
        for address in addresses:
            values |= node(address)
        values = {name: round(value, 4) for name, value in values.items()}
        changed = {name: value for name, value in values.items() if last.get(name) != value}
        print(json.dumps(changed, separators=(",", ":")), flush=True)
        last |= values


if __name__ == "__main__":
    main()
